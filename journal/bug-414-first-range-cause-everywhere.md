# Bug 414: a large object had the cause of its first failed range at every destination

- **Found by** a model testing the fixes of [bug 392](bug-392-one-cause-for-all-destinations.md) and [bug 397](bug-397-rejected-range-fails-everywhere.md).
- **Symptom.** One destination rejected a large object, whose source then changed. The other destination's row had only the first one's error.
- **Cause.** The completion's task carried the cause of one range.
- **Fix.** It also carries the cause of each range that fails a further destination.
- **Cost.** None.
- **Test.** `TestCompletionGetsTheFirstCauseAtEachDestination`.
