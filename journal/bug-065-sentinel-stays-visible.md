# An earlier sentinel stayed visible over an incomplete directory

- **Found by:** A model testing the product.
- **Symptom:** An object below it was deferred or failed in the listing, and nothing else changed. Or the job changed the
  directory without selecting the sentinel.
- **Cause:** Only a change caused a withdrawal, and the selection drops a sentinel before the tracker sees it.
- **Fix:** A deferral and a failure withdraw it too. An unselected sentinel reaches the tracker as a bare key, and is withdrawn
  where its directory changes, if a job from this source wrote it and it is unedited.
- **Rejected:** Publishing an unselected sentinel again: a partial job does not show that the directory is complete.
  Refusing a glob without a match: a week may have no finished run.
- **Cost:** A source directory that cannot be listed removes the sentinels above it until a job succeeds. A job with
  `--publish-last` lists the whole source, even with a file list or an anchored glob.
- **Test:** `TestEarlierSentinelIsWithdrawnWhileItsDirectoryIsIncomplete`. `TestSentinelFollowsExactlyTheChangesBelowItsDirectory`
  and `TestHooksSelectHoldBackAndObserveObjects` now expect the withdrawal.
  `TestUnselectedSentinelIsWithdrawnWhereItsDirectoryChanges` covers the selection.
- **Second reader:** Another model checked the two changed tests. Their old expectations were the bug, and each still compares the
  exact masks or keys.
