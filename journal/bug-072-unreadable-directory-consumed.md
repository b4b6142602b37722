# An unreadable directory counted as consumed

- **Found by:** A model testing the product.
- **Symptom:** With `--deliver-once`, files that the source had withdrawn stayed at the partner, and nothing named them again.
- **Cause:** `confirmMissing` skipped its `Stat`, although an inventory omits the objects of an unreadable directory.
- **Fix:** It skips the `Stat` only in a bucket, whose listing has no such gaps.
- **Cost:** One `Stat` for each consumed key that leaves the source, in a directory.
- **Test:** `TestObjectThatTheInventoryMissedIsNotConsumed`.
