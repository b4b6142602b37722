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

## Open

An intact earlier copy of a failed key counts as intact, so each can hide the loss of one unchanged copy (also found as bug 383). The next job repairs it.
A full fix would send the failed keys to each destination, and was not built.
`TestKnownBug361EarlierCopyOfAFailedKeyHidesTheLossOfAnUnchangedOne` shows it.
