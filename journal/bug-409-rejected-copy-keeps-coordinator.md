# Bug 409: a rejected `cp` kept an idle rented coordinator, so each repetition was rejected too

- **Found by** a model testing the product.
- **Symptom.** A `cp` from another source region was told to wait for the coordinator's jobs. Repeated every 10 s, it got that error also after they had stopped, and the VM remained.
  So did a `cp` with a lower monthly budget.
- **Cause.** The command had attached to the coordinator, and those two errors returned without releasing it. Each attempt kept it for 30 s more.
- **Fix.** Every outcome releases the coordinator.
- **Cost.** None.
- **Test.** `TestRejectedCopyDoesNotKeepAnIdleCoordinator`.
