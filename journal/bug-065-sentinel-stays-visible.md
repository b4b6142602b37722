# An earlier sentinel stayed visible over an incomplete directory

- **Found by:** A model testing the product.
- **Symptom:** An object below it was deferred or failed in the listing, and nothing else changed. Or the job changed the
  directory without selecting the sentinel.
- **Cause:** Only a change caused a withdrawal, and the selection drops a sentinel before the tracker sees it.
- **Fix:** A deferral and a failure withdraw it too. The unselected sentinel is still open.
- **Rejected:** Withdrawing an unselected sentinel: the job may not publish it again, and a file list ends or seeks its listing
  before it. Refusing a glob without a match: a week may have no finished run.
- **Cost:** A source directory that cannot be listed removes the sentinels above it until a job succeeds.
- **Test:** `TestEarlierSentinelIsWithdrawnWhileItsDirectoryIsIncomplete`. `TestSentinelFollowsExactlyTheChangesBelowItsDirectory`
  and `TestHooksSelectHoldBackAndObserveObjects` now expect the withdrawal.
