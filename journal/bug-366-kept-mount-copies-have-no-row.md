# Bug 366: copies that `--delete` kept for a missing mount had no report row

- **Found by:** a model testing the product.
- **Symptom:** The job warned about the first such key, but its report and counts omitted all of them.
- **Cause:** `keepUnmountedCopies` cleared `RemovedMask` without setting the `KeptMask` of [bug 309](bug-309-kept-adopted-copy-has-no-row.md).
- **Fix:** It moves those bits to `KeptMask`.
- **Cost:** None.
- **Test:** `TestDeletionReportsTheCopiesThatItKeepsForAMissingMount`.
