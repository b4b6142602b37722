# Bug 185: a delayed PUT of `owner.json` locked a finished destination

- **Found by** a model testing the product.
- **Symptom.** Jobs of other clusters failed until the file was deleted.
- **Cause.** The job had deleted the record, so the condition of the first request held again.
- **Fix.** In a bucket, a record whose finish scope has been revoked protects nothing, whether it is in the destination, above or below it. A listing replaces it. Every replacement of a record in a bucket is a compare-and-swap, so only one of several clusters succeeds.
- **Rejected.** Creating the record through an upload: exclusive ownership would depend on a condition of completions, which the access check does not test and fake-gcs-server ignores.
- **Cost.** One read for each foreign record. A record that arrives after another job's listing has begun can still fail that job; its rerun works.
- **Tests.** `TestLateOwnerRecordDoesNotLockTheDestination`, `TestOnlyOneWriterReplacesAMetadataFile`.
