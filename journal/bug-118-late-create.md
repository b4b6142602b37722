# Bug 118: a late write creates an absent key (partly fixed)

- **Found by** a model that audited the product; the manual listed it as a limit.
- **Symptom.** A request that is in flight during a fence or a cancel still publishes its object. A late sentinel could announce a directory that the next job was changing.
- **Cause.** Its only condition is that the key is absent, which no fence can falsify without showing an object.
- **Fix.** Sentinels, and all new objects with `--deliver-once`, are the staged writes of [bug 184](bug-184-late-put-delivers-twice.md), which a fence discards.
- **Remains.** Any other new object is a plain write, and so is an empty Azure blob. It is a complete copy of the version that its job listed.
- **Given up: a late create.** A staged write of every new object was built. A job of 600 small objects to S3 finished at its stated cap, but spent $0.0100 instead of $0.0037.
  Caps that work today would be refused, and no small copy on S3 or Cloud Storage would have the MD5 by which other tools compare it.
  A plain write cannot be revoked, because only a visible object makes its condition false.
- **Permissions.** The S3 policy that `doctor` printed did not let a fence rewrite any object. For Amazon S3 it now has `s3:GetObjectAcl`, `s3:GetObjectTagging` and `s3:PutObjectTagging`.
  Adding them for every server failed: MinIO rejects the whole policy with "unsupported action 's3:GetObjectAcl'".
- **Given up: an object that cannot be rewritten.** A late replacement or deletion fails only if the object's version has changed, and only a write of the object changes it.
  If the provider refuses that write, no request can stop the late one. If it hides the tags or grants, the write would remove them from an object that the job has not replaced.
- **Cost.** A sentinel takes 2 writes, or 3 on S3. S3 and Cloud Storage have no MD5 of it.
- **Tests.** `TestFenceRevokesTheWriteOfASentinel`, `TestEndOfTheJobRevokesTheUploadOfAWholeObject`, `TestGrantForAmazonS3LetsAFenceRewriteObjects`, `TestLateCreationAfterTheEndOfItsJobLeavesACompleteObject`.

Continued in [unanswered-writes.md](unanswered-writes.md).
