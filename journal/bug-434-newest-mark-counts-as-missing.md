# Bug 434: a job's newest mark in the mounted work store counts as missing

- **Found by** a model testing the fix of [bug 424](bug-424-stale-mark-on-a-mount-point.md), which caused it. **Open.** There was no time for a fix.
- **Symptom.** The work store was mounted below a running leader, and the job was paused. In the next term the work store was read-only, and a resume failed. After the repair and a restart,
  `cp` said that the work store had no spend mark. The job could continue only by forfeiting $2.00, after a spend of $0.07. The cap held, and no data was lost.
  A later term that leads before the mount, while the job's gateways run, has the same result, because its marks stay on the mount point.
- **Cause.** The marks after that mount have `follows_missing_mark`. `recordSequenceGap` records a later term when it issues a mark, not when the mark is written, so `restrictMountPointMark` discards the newest one.
- **Not tried.** Counting only a term whose mark was acknowledged, which would cover only the failed write. A revert would again let a restored job pass its cap.
- **Test.** `TestKnownBug434NewestMarkCountsAsMissingAfterATermThatCouldWriteNone` shows the failed write.
- **Superseded** by [the identity of the work store](work-store-identity.md).
