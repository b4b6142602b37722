# Bug 179: a canceled job of release c4617ce locked its destination

- **Found by** a model testing the product.
- **Symptom.** Such a job was resumed after the upgrade, and then canceled without its cleanup. Every later job failed.
- **Cause.** Its owner record has no cluster ID, so no job took it for one of its own cluster.
- **Fix.** The resumed job's first writer adds the missing fields.
- **Cost.** None.
- **Test.** `TestResumedJobAddsItsClusterToAnOldOwnerRecord`.
