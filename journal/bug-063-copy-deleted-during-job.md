# Bug 63: a job was done without a copy that another program had deleted

- **Found by** a model testing the product.
- **Symptom.** One verified copy was deleted while the job ran. The job was `done`, with a completion marker.
- **Cause.** The last check looked only at the receipts and at sample keys.
- **Fix.** Before its marker, a destination merges its listing with the selected receipts in force (`gateway/destination/object_check.go`). A lookup confirms a missing
  key, and an object of another version is hashed. A loss starts the repair of an emptied destination. Among many foreign keys, lookups replace the listing.
- **The expected set.** A destination has no manifest. A receipt of this pass is required. So is the existence of every other copy from the job's source, unless the job
  omits or defers keys there. The rest counts toward the job's total, so a deferred key or another source's loss never pauses a job.
- **Second report.** The first fix relied on that count alone for unchanged copies, and each receipt outside the total hid one loss (`TestReceiptOutsideTheTotalHidesNoLoss`).
- **Regression.** The comparison also ran after an early marker, and replaced an edit that the recipient had made since. It now runs only before a marker
  (`TestEditAfterAnEarlyMarkerStartsNoRepair`).
- **Remains.** An unchanged copy is not checked with a file list. Its edit, or its deletion where the job omits or defers keys, is missed if other receipts make up the total.
  The check that precedes the last sentinels still takes samples.
- **Rejected.** One lookup for each object: $36 and hours for 90 million.
- **Cost.** One listing of each destination, also in an unchanged rerun, which quotes include. On tmpfs, 200,000 files took 0.4-0.6 s on a loaded machine. By calculation,
  90 million objects in S3 add at most $1.05 of requests and two to three minutes for each destination. A recipient that twice takes or edits copies during one job pauses it.
- **Tests.** `TestMarkerRequiresEveryObjectOfThePass`, `TestDeliveredReceiptsAreIteratedAcrossExcludedRanges`.

## Second reader

Another model confirmed that `TestMarkerRequiresEveryObjectOfThePass` and `TestReceiptOutsideTheTotalHidesNoLoss` each fail on the
parent of their fix.
