# Bug 432: a job with a deadline reserved the VMs that it had released

- **Found by** a model testing the fix of [bug 408](bug-408-restart-gave-floor-vm-away.md). No release had it.
- **Symptom.** During an outage of that job's source, an ordinary job waited beside free VMs.
- **Cause.** The reservation followed the target plan, which an idle fleet does not lower.
- **Fix.** An idle floor reserves at most one VM in each region.
- **Cost.** After the outage, an ordinary job may hold the VMs that the floor released.
- **Test.** `TestOrdinaryJobRentsTheVMThatAnIdleFloorReleased`.
