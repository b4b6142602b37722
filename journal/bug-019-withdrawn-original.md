# A swapped job deleted the origin's sentinel

- **Found by:** A model testing the product.
- **Symptom:** With `--publish-last`, the sentinel was withdrawn because its directory changed, and then withheld. An edited one
  was lost.
- **Cause:** The withdrawal did not know that the job copies back.
- **Fix:** The task of a withdrawal skips each original, except an unedited one that a job from this source wrote at an
  unrecognized destination. The destination checks its content again. A sentinel that stays is adopted when it is published.
- **Rejected:** Never withdrawing in a job from a copy: a chain would change directories below a visible sentinel.
- **Cost:** At an origin, the sentinel stays visible while a restore runs.
- **Test:** `TestSwappedJobWithdrawsNoSentinelOfTheOrigin`, `TestCopyOfACopyFollowsUpdatesSentinelsAndRestrictedModes`.
