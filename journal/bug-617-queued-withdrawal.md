# Bug 617: an outdated job sends while the withdrawal waits for it

- **Found by** a model's test of the product.
- **Symptom.** A job held the only VMs, and sent `S2/` to the partner while the withdrawal of `S2/` was queued.
- **Cause.** Outdated jobs were stopped at the withdrawal's admission, which needs VMs and the end of earlier jobs with the same keys.
- **Fix.** A withdrawal also stops them once it is queued. Holding them back would deadlock if it waits for their keys. See [the rule](recipient-records.md).
- **Cost.** A withdrawal with a typo that is queued fails those jobs before its listing rejects it. A rerun skips their finished objects.
- **Test.** `TestQueuedWithdrawalStopsTheJobThatHoldsItsVMs`.
