# Bug 422: `cleanup --force` blocked silently behind another command

- **Found by** a model testing the product.
- **Symptom.** While a `cp` waited for a stopping coordinator, `cleanup --force` on the same machine printed and deleted nothing, for up to 10 minutes.
- **Cause.** It waited for `rental.lock`, which that `cp` held until the VM was gone.
- **Fix.** After 5 s without the lock, a forced cleanup deletes the VMs, as one on another machine would, unless a coordinator is [booting](bug-438-forced-cleanup-during-a-boot.md). Every cleanup then says that it is waiting.
- **Cost.** None. The networks and work buckets are still deleted only under the lock.
- **Test.** `TestForcedCleanupDeletesTheVMsWhileAnotherCommandHoldsTheLock`.
