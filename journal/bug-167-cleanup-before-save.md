# `cleanup` deleted an idle coordinator before it had saved its state

- **Found by.** A model testing the product.
- **Symptom.** A done job lost its undelivered webhook event, its events and its bill.
- **Cause.** `cleanup` checked only that no job was active.
- **Fix.** Without `--force`, it waits until the coordinator has deleted itself, and refuses if another command keeps it.
- **Cost.** `cleanup` can wait about two minutes for an idle coordinator.
- **Test.** `TestCleanupLetsAnIdleCoordinatorSaveItsState` in `test/cloud`. It fails if `cleanup` skips the wait.
