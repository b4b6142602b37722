# Bug 247: a lost reply left an empty upload of a marker or a probe (partly fixed)

- **Found by** a model testing the product.
- **Symptom.** After a job, S3 listed an incomplete upload without parts.
- **Cause.** The reply to `CreateMultipartUpload` was lost, so the retry created a second upload and nothing recorded the first.
- **Fix.** After a repeated creation for a name under `.hopcopy/`, the writer lists that name's uploads and aborts the others.
- **Remains.** The same for a data key, whose empty upload cannot be told from one that another gateway or program has just created; and for any name without
  `s3:ListBucketMultipartUploads`. Such an upload is not billed, and a lifecycle rule removes it.
- **Given up.** An abort needs the upload's ID, and only the lost reply or a listing has it, so nothing can be done without that permission. A listing shows an upload's key, time, initiator, class and checksum
  algorithm, and no value that its creator can choose freely. Another program under the same role can match all of them, and aborting its upload is [bug 15](bug-015-foreign-upload-aborted.md), which loses data.
- **Cost.** One listing after such a retry.
- **Tests.** `TestLostReplyLeavesNoUploadOfAMarkerOrAProbe`, `TestLostReplyToACreationLeavesAnUploadWithoutParts`.
