# Bug 541: a replacement coordinator was charged to another job

- **Found by** a model testing the product.
- **Symptom.** A job with a cap of $7 paused, because it paid $4.17 for the coordinator that a job with $500 had rented.
- **Cause.** The first job to be reconciled paid, or kept the amount from its gateways.
- **Fix.** The launch configuration names the job. While that one is active, no other pays. See [the rule](metered-spend.md).
- **Cost.** None.
- **Test.** `TestReplacementCoordinatorIsChargedToTheJobThatItNames`.
