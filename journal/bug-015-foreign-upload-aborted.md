# Bug 15: a job aborted another program's multipart upload

- **Found by** a model testing the product.
- **Symptom.** A partner's completion got `NoSuchUpload` after an unrelated job had ended.
- **Cause.** An upload without a record counted as the job's own if its key had a newer object, or if one of its parts had the number and ETag of one of the job's parts.
- **Fix.** A part's record names its upload ID, by a hash. The job aborts only uploads that it has recorded in one of these two ways.
  A completion keeps the part records of any other upload until the job ends; deleting them failed `TestUploadWhoseRecordIsLostLeavesNoParts`.
- **Rejected.** Requiring the job's `hopcopysource` on the newer object: a partner can be uploading a key that the job has written.
- **Cost.** If all of `.hopcopy/staging/` is deleted during an upload, or a gateway dies while a fence copies an object, those parts stay until the bucket's lifecycle rule removes them.
  After a downgrade during a job, its staged S3 parts are sent again. A job without staged parts saves a listing.
- **Test.** `TestFinishKeepsForeignUploadWithEqualPartOrNewerObject`.
