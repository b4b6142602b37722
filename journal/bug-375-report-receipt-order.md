# Bug 375: the time of an `unchanged` row changed after later jobs

- **Found by** a model testing the product.
- **Symptom.** After later jobs had replaced an object, the report of a finished job showed the time of an older delivery of that version.
  It also showed a later job's time, if that job had sent the object again within the second of the submission.
- **Cause.** Once a compaction has dropped a receipt, only the delivery records have it. The lookup took the first match in their order, which is
  that of the random job IDs. The comparison of [bug 267](bug-267-later-receipt-in-a-report.md) has a resolution of one second.
- **Fix.** The report takes the current receipt if it matches, and otherwise the match with the latest time. A receipt from the second of the submission
  does not count as earlier if its job's delivery record starts after the submission.
- **Cost.** A segment with a key whose current receipt does not match is looked up in every delivery record. One read for each job with a receipt from that second.
- **Tests.** `TestUnchangedObjectHasTheNewestReceiptOfTheDeliveryRecords`, `TestReceiptInTheSecondOfTheSubmissionCountsOnlyIfItsJobStartedEarlier`.
