# Bug 661: a cancel hid lost receipts, and saved counts outlasted their repair

- **Found by** a model's test of the fix of [bug 650](bug-650-watch-hides-lost-receipts.md), whose rule applies.
- **Symptom.** After the loss of a receipt file, a canceled job for the whole root or for a nested root, and a `--directory` job, `verify` passed a damaged copy.
  Conversely, it reported a loss that a job for the whole root had repaired. That fix had caused the latter.
- **Cause.** Only a job for some directories saved the marker's counts, it ignored a suspended marker, and only such a job deleted them.
- **Fix.** Every job deletes its root's marker through `RetireMarker`, which first saves the counts of the marker or of the suspended one. A job for the whole root deletes them before its marker appears,
  so that no crash leaves both.
- **Cost.** A job for the whole root makes two more reads for each gateway and one deletion, which overlap other requests. If the root has a marker, a listing of the receipt files and a write precede its first change.
- **Tests.** `TestMarkerShowsLostReceiptsAfterACanceledJob`, `TestSavedFileCountsEndWithAJobForTheWholeRoot`.
- **Open.** A job for the whole root that filters or defers keys still discards the saved counts. It has a script.
- **A failed attempt at that,** be2d632a: the marker kept the lost runs unless the job had deferred no key and every delivery record had its filter. A tester showed that a standing
  `--complete-only` delivery could then never end a loss, that [bug 720](bug-720-merged-runs-count-as-lost.md)'s false loss became permanent under a filter, and that lost delivery records still hid a loss.
  It was reverted, because the first two need no fault or have no remedy in plain use. Fix 720 first.
