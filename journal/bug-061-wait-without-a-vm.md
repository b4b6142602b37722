# A job without a VM at an endpoint never paused, and its cancel never ended

- **Found by** a model testing the product.
- **Symptom.** With no host or quota in an endpoint region, a job stayed `listing` and a cancel stayed `running`. Both held the destination and the monthly budget.
- **Cause.** A job without gateways counted as queued whenever a region had no free VM, and a queued job has no timeout.
- **Fix.** A job is queued only if it could rent its endpoints once the other jobs have ended, and never while it cleans up. A failed job's cleanup has the short timeout of a cancel.
  A cleanup first serves the destinations whose regions have a VM.
- **Considered.** Letting a cancel queue behind other jobs. It would reserve its whole cap for as long as they run.
- **Cost.** A cancel in a full region leaves its staged data for the next job. A job that is submitted long before its pool hosts join pauses, and needs a resume.
- **Tests.** `TestJobWithoutAHostAtAnEndpointPauses`, `TestCancelWithoutAHostEndsAndCleansTheOtherDestination`, `TestCancelDoesNotWaitForAnotherJob`.
