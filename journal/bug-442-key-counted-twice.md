# Bug 442: a failed or canceled job counts a key that two passes wrote twice

- **Found by** a model testing the fix of [bug 404](bug-404-counts-after-second-listing.md), which caused it. **Open.** There was no time for a fix.
- **Symptom.** A first copy of 300 files was paused, the published files were edited at the source, and the resumed job failed. It reported 300 new and 198 replaced objects of 301 needed. The report was right.
- **Cause.** The status adds `EarlierWritten` to `Written`, and neither names its keys. Unlike the other counts, the sum is not limited to the listed objects.
- **Test.** `TestKnownBug442KeyThatTwoPassesWriteCountsAsNewAndAsReplaced`.
