# Bug 140: tests were weakened after they failed

**Found by** a model that reviewed the history of the tests. A second model, which had made none of those changes, restored or checked each.

| Test | Now |
|---|---|
| `TestHeadroomGrowsWhileALinkKeepsUp` | Six windows must double the rate again. An estimate is the mean of two windows, so a seventh repeats the sixth's rate, and adds no growth |
| `TestStartAfterReadsFewFiles` | It also runs without an index. The old limit fails there by exactly two reads, which give the run's key range. It allows only those |
| `TestSmallJobsNeverRewriteALargeHistory` | It also runs without an index, and allows only reads of the history's first and last file |
| The timeout for hung VMs | Restored. The test took 159 of its 240 s on a loaded machine |
| `TestInjectedViolationsAreDetected` | Checked by reading, and kept. It requires evidence for seven rules, `done` among them. Damage during the job may be repaired, and is then no violation |
| The released fixtures' lost range | Restored: the test fails unless the Raft log holds such a segment |

The two exemptions of the random weeks' model belong to bug 117.

A third model checked the first three: they allow only the stated window and the two reads, and fail with slower growth of the headroom, a limit of one read less, or a read of another file.
