# Bug 438: `cleanup --force` deleted a booting coordinator, and then waited for its `cp`

- **Found by** a model testing the fix of [bug 422](bug-422-forced-cleanup-waits-for-the-lock.md). No release had it.
- **Symptom.** While a `cp` waited for its coordinator's boot, `cleanup --force` on the same machine deleted the VM. Neither command had ended after 80 s.
- **Cause.** The cleanup deleted the VMs before it had the lock. The `cp` held the lock, and retried its handoff to the deleted VM.
- **Fix.** While the rental record has a name and no address, a forced cleanup deletes nothing until it has the lock.
- **Cost.** It waits for that boot, as release `36b45491` does, and says so. Interrupting the `cp` ends the wait.
- **Test.** `TestForcedCleanupWaitsForTheLockBeforeItDeletesABootingCoordinator`.
