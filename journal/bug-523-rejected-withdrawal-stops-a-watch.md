# Bug 523: a rejected withdrawal stops the watch

- **Found by** a model's test of the product.
- **Symptom.** After a withdrawal with a mistyped glob had exited with 2, the watch delivered nothing more to any partner.
- **Cause.** Every submitted job superseded the watch's filter, for good.
- **Fix.** Only an admitted job does. One that is still listing holds the partner back until it ends. As in [the cluster's records](recipient-records.md), a job counts unless it ends before its admission.
- **Cost.** The watch reads the state at each poll meanwhile. `WatchState` has a new field.
- **Test.** `TestWithdrawalHoldsBackItsPartnerOnlyUntilItIsRejected`.
