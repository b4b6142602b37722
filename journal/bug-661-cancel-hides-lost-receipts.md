# Bug 661: a cancel hid lost receipts, and saved counts outlasted their repair

- **Found by** a model's test of the fix of [bug 650](bug-650-watch-hides-lost-receipts.md), whose rule applies.
- **Symptom.** After the loss of a receipt file, a canceled job for the whole root or for a nested root, and a `--directory` job, `verify` passed a damaged copy.
  Conversely, it reported a loss that a job for the whole root had repaired. That fix had caused the latter.
- **Cause.** Only a job for some directories saved the marker's counts, it ignored a suspended marker, and only such a job deleted them.
- **Fix.** Every job deletes its root's marker through `RetireMarker`, which first saves the counts of the marker or of the suspended one. A job for the whole root deletes them before its marker appears,
  so that no crash leaves both.
- **Cost.** A job for the whole root makes two more reads for each gateway and one deletion, which overlap other requests. If the root has a marker, a listing of the receipt files and a write precede its first change.
- **Tests.** `TestMarkerShowsLostReceiptsAfterACanceledJob`, `TestSavedFileCountsEndWithAJobForTheWholeRoot`.

## A job that filters or defers keys

Such a job for the whole root still discarded the saved counts. Its marker now keeps the lost runs, unless it has deferred no key and every delivery record of the root has its filter.

- **Rejected.** Requiring a job without a filter: a partner with a standing filter could never end the loss. Comparing only with the last marker's filter: the second run of the filtered job would hide it.
- **Cost.** One read before the marker of such a job. After a loss, a filtered job also reads the summaries of the root's deliveries. If the filter has ever changed, the loss shows until someone accepts it.
- **Tests.** `TestMarkerShowsLostReceiptsAfterAJobThatFiltersOrDefersKeys`, `TestJobWithTheFilterOfAllEarlierJobsEndsALossOfReceipts`.
