# Bug 421: `cleanup --work-bucket --json` reported a kept work store as deleted

- **Found by** a model testing the product.
- **Symptom.** With a store of `init --work-store`, which hopcopy never deletes, the result had `work_bucket_deleted: true`.
- **Cause.** The field was the value of the flag.
- **Fix.** It is true only if no work store remains.
- **Cost.** None.
- **Test.** `TestCleanupReportsWhetherItHasDeletedTheWorkBucket`.
