# Bug 361: a job with a failed object never checked its destinations

- **Found by:** a model testing the product.
- **Symptom:** A destination was emptied during a job in which one unrelated key failed. The job named only that key, counted the
  lost objects as verified, and left a sentinel over them.
- **Cause:** Only the task that writes the completion marker compared the objects with their receipts.
- **Fix:** Before a pass with failed objects ends its job, each destination runs that comparison, and a loss starts another pass.
  A failed key keeps its earlier receipt, whose copy may be edited or absent. So the check requires only the receipts of the pass,
  and that as many objects are intact as the job has counted.
- **Cost:** A failing job lists each destination once more, as a complete one does.
- **Test:** `TestJobWithAFailedObjectRepairsALostOne`, `TestPassWithAFailedObjectFindsTheLossOfAnother`.

## Fixed: earlier copies of failed keys

An intact earlier copy of a failed key counted as intact, so each could hide the loss of one unchanged copy (also found as bug 383).

The listing and the segment tasks now record their failed keys at each destination that lacks them. The check keeps a second count
without the receipts of failed and deferred keys, of the keys below a failed directory, and of other sources. A loss needs both a
missing object among the remaining receipts and a count below the job's. So a pass whose failures an earlier build did not record
reports no false loss.

Listing again at every unexplained receipt was rejected: it sends the failed keys twice, and replaces edits as in
[bug 382](bug-382-check-of-a-complete-destination.md). The job's status names only 20 failures, so the task cannot carry them.

- **Cost:** One more metadata write for each destination and segment with a failed key, which the quote does not include.
- **Test:** `TestEarlierCopyOfAFailedKeyDoesNotHideTheLossOfAnUnchangedOne`, `TestCopiesOfKeysThatFailInTheListingDoNotHideALoss`.
