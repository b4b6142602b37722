# Regression of 658: a machine adopts a deleted work bucket

- **Found by** a model that tested the fix of 658, and deleted a work bucket without `cleanup`.
- **Symptom.** A `cp` saved the missing bucket in `work_stores`, and `job list` failed from then on.
- **Cause.** The adoption trusted one registry's entry, and never opened the bucket.
- **Fix.** The bucket must hold the reverse entry, which precedes any rental in its region. With a monthly budget, a region that is not adopted is refused as before.
- **Cost.** One read per adoption.
- **Test.** `TestCopiedConfigurationAdoptsNoDeletedWorkBucket`.
