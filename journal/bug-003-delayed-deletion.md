# Bug 3: a delayed S3 DELETE removed the republished sentinel

- **Found by** a model testing the product.
- **Symptom.** The first request of a withdrawal arrived after the job had published the sentinel again. The job was `done` without it.
- **Cause.** The deletion was conditional on the ETag, which equal content gets again.
- **Fix.** Each S3 deletion has a record until all its requests are answered, so a frozen or dead gateway leaves one too. A key with a record is published in another number of parts, which gives another ETag. This also covers a `--delete` whose key returns. Every attempt of a deletion repeats a stale fence check.
- **Rejected.** Changing the ETag before the deletion, which notifies the partner of a new sentinel. Short-lived signatures, which rely on clocks and miss a request that stalls inside the server.
- **Failed first.** `SlowDown` counted as no answer, so one throttled deletion blocked a sentinel (`TestThrottledDeletionLeavesNoRecord`).
- **Cost.** One more write and one more deletion for each object that is deleted on S3, which the quote counts. One listing when a writer opens, one for each batch with a sentinel, and with `--delete` one in 2 s. A multipart object whose deletion got no reply waits up to 20 minutes for its publication, so its job pauses unless `--retry-for` is that long.
- **Tests.** `TestDelayedDeletionSparesAnEqualObject`, `TestUploadWaitsUntilADelayedDeletionHasExpired`.
