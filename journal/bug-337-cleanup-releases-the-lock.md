# Bug 337: `cleanup --work-bucket` deleted the work bucket of a job that had just started

- **Found by** a model testing the product.
- **Symptom.** A `cp` that started during the cleanup lost its work bucket, and failed with "not found". The cleanup reported success.
- **Cause.** The cleanup released `rental.lock` between its check for a coordinator and the deletion of the buckets.
- **Fix.** It holds the lock throughout. The waiting `cp` [reads the work stores again](bug-343-stale-work-stores.md), and creates a new bucket.
- **Cost.** None.
- **Test.** `TestCleanupExcludesOtherCommandsWhileItUsesTheWorkBucket`.
