# Bug 440: a high-priority job preempts no job if the newest holder cannot restart

- **Found by** a model testing the product.
- **Symptom.** Two ordinary jobs held a region's two VMs, and the later ran at its lowest cap. A high-priority job waited until one ended, although the earlier could give way.
  If its destination is in another full region, a job there can be preempted for it in vain, as in bug 405.
- **Cause.** `mustReleaseLastVM` assumes that every later ordinary holder gives way. Unlike `countObtainableVMs`, it ignores `KeepsLastVMs`.
- **Workaround.** Pause one of the holders.
- **Test.** `TestKnownBug440UrgentJobWaitsIfTheNewestHolderCannotRestart`.

## Closed

The open case is fixed by [one allocator](one-allocator.md), which names the tests that replace the known-bug test.
