# Bug 309: with `--delete`, a kept adopted copy has no report row

- **Found by:** a model testing the product.
- **Symptom:** The source loses a key whose copy was adopted. A job with `--delete` keeps the copy, as it must, but its report
  omits the key. A job without `--delete` reports `removed_at_source`.
- **Cause:** `Absence.RemovedMask` selects the report's rows, and with `DeletesCopies` also the copies to delete. So
  `ListRemoved` clears it for each copy that must stay.

## Fixed

- **Fix:** `ListRemoved` and version 9 of the manifest have a mask of kept copies, which selects rows and counts but no deletion.
  It also covers the originals that a job from a copy keeps.
- **Cost:** One manifest entry for each such key, as without `--delete`.
- **Test:** `TestDeletionReportsAKeptAdoptedCopyInEachJob`.
