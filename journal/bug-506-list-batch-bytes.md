# Bug 506: a listing's reports exceeded 16 MiB

- **Found by** models testing the product.
- **Symptom.** A dry run for 32 destinations with keys of 800 bytes lost 11 healthy gateways, and took 85 s.
- **Cause.** A report carries all uncommitted batches, which were bounded by their segment count. A segment has one sample key for each destination.
  The same mistake had a second form, found by reading: each range of a large object had those keys too, and all ranges share one batch. An object of 5 TB exceeded the limit alone.
- **Fix.** A batch is also weighed by its encoded size, and all uncommitted ones take at most 8 MiB ([the rule](growth-bounds.md)). A range has no sample key. The script takes 15 s and loses no gateway.
- **Cost.** A listing with segments above 2 KiB waits for the leader sooner.
- **Remains.** One batch is never split. The test shows that 50 TB, the largest object of a bucket, fits. A file of hundreds of TB for 32 directories would not.
- **Tests.** `TestUncommittedBatchesFitOneReport`, `TestSegmentsOfTheLargestObjectFitOneReport`.
