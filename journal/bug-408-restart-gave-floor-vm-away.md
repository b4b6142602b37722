# Bug 408: after a restart, a waiting job took the VM of a job with a deadline

- **Found by:** a model testing the product.
- **Symptom:** After `cluster down` or a loss of state, an older ordinary job rented one of the two VMs that a deadline needed, and kept it.
- **Cause:** Jobs rent in submit order, and nothing reserved the VMs of an admitted floor that had yet to claim them again.
- **Fix:** A job without gateways, floor or cleanup leaves a working floor the VMs of its target plan, or of its admitted plan until it has one.
  An idle floor reserves at most one VM in each region, because it has released the others.
- **Cost:** Such a job also waits while that floor lists, or waits for its provider.
- **Open:** If the VMs from before a loss of state still fill the provider's quota, the floor may be planned on fewer VMs, and then
  reports `floor_missed`. In `TestKnownBug408DeadlineIsMissedIfOrphanedVMsFillTheQuotaAfterAStateLoss`, one start is refused, the waiting job
  is planned on the other VM, and a deadline of 64 s takes 92 s. That was seen only in the simulator. No fix was tried.
- **Test:** `TestJobWithADeadlineGetsItsVMsBackAfterAStateLoss`, `TestOrdinaryJobRentsTheVMThatAnIdleFloorReleased`.

## Closed

The open case is fixed by [one allocator](one-allocator.md), which names the tests that replace the known-bug test.
