# Bug 56: an immutable Azure container passed the access check

- **Found by** a model that compared the code with the providers' documentation.
- **Symptom.** Multipart objects failed after their egress was paid, because their records could not be deleted.
- **Cause.** The refused deletion of the probe, 409 `BlobImmutableDueToPolicy` in the table of Blob Storage error codes, counted as inconclusive.
- **Fix.** `cp` refuses a destination that rejects the deletion of its probe.
- **Cost.** Such a container cannot be a destination, and keeps the empty probe.
- **Tests.** `TestImmutableContainerIsRefused`, against a proxy. Nothing ran against Azure.
