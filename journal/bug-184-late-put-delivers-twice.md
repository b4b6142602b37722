# Bug 184: a delayed PUT delivered a consumed object again (partly fixed)

- **Found by** a model testing the product.
- **Symptom.** With `--deliver-once`, the first of two PUTs arrived after the partner had taken the object.
- **Cause.** The condition that the key is absent held again.
- **Fix.** A new whole object is a staged write: an upload of one part, which completes at most once. One record names the uploads of a batch.
  A writer discards the uploads of a failed call before it publishes again, and a fence discards those of a lost writer.
  A replacement stays a plain write, because its version does not return.
- **Failed first.** Each object had an upload with a record of its own, at up to 8 writes. A pause left up to 1,024 of them, whose cleanup the required cost
  omitted, so each resume paused again. The estimate of each object now includes its discarding.
- **Remains.** Azure rejects an empty block, and an S3-compatible server may have no upload of a directory marker, so these are plain writes.
- **Given up: Azure.** Copy Blob from a staging blob, pinned by its ETag, was built, and stopped the delayed write on Azurite. With a SAS, the source URL needs that SAS, and the
  published blob then showed its signature to every reader in `x-ms-copy-source`. The request takes no encryption scope. It also does not consume its source, so a delayed one still succeeds until that is deleted.
- **Given up: directory markers.** `CopyObject` from a staging object was built. MinIO ignored its `If-None-Match: *` and replaced a partner's marker, which `--existing fail` must keep.
- **Not refused.** Failing empty objects would fail the usual sentinel, such as `_SUCCESS`, in every job.
- **Cost.** With `--deliver-once`, 2 writes for each new small object, or 3 on S3, instead of 1. S3 and Cloud Storage have no MD5 of it.
  A crash between the creation of an S3 upload and its record leaves an empty upload, which is not billed.
- **Tests.** `TestDelayedWritesDoNotRestoreAConsumedObject`, `TestCompletionOfAFailedCallDoesNotRestoreAConsumedObject`,
  `TestEstimateOfRemainingObjectsCoversTheCleanupOfAPause`, `TestStagedWritesAreQuoted`, `TestKnownBug184EmptyObjectReturnsAfterItsConsumption`.

Continued in [unanswered-writes.md](unanswered-writes.md).
