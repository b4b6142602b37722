# A job without a VM at an endpoint never paused, and its cancel never ended

- **Found by** a model testing the product.
- **Symptom.** With no host or quota in an endpoint region, a job stayed `listing` and a cancel stayed `running`. Both held the destination and the monthly budget.
- **Cause.** A job without gateways counted as queued whenever a region had no free VM, and a queued job has no timeout.
- **Fix.** A job is queued only if it could rent its endpoints once the other jobs have ended, and a cleanup always has a timeout. A failed job's cleanup has the short timeout of a cancel.
  A cleanup first serves the destinations whose regions have a VM.
- **Considered.** Letting a cancel queue behind other jobs. It would reserve its whole cap for as long as they run.
- **Tried.** The short timeout behind other jobs too. An independent check showed that the skipped cleanup left the owner record, which locks out other clusters.
  A cleanup now [preempts](bug-084-queued-deadline-and-priority.md) an ordinary job, and waits a minute plus three boots.
- **High priority.** A cleanup also preempts the newest high-priority job without a floor, if no ordinary job holds the region's or the account's VMs.
- **Cost.** A cancel may restart another job's VMs. Behind a floor or a tight cap, it leaves its staged data and owner record for the cluster's next job. A job that is submitted long before its pool hosts join pauses, and needs a resume.
- **Tests.** `TestJobWithoutAHostAtAnEndpointPauses`, `TestCancelWithoutAHostEndsAndCleansTheOtherDestination`, `TestCancelDoesNotWaitForAnotherJob`,
  `TestCancelTakesAVMFromAHighPriorityJob`, `TestCancelPreemptsAnOrdinaryJobBeforeAHighPriorityJob`.

## Given up: behind a floor or a tight cap

No finish task runs, so `owner.json` locks out other clusters (`TestKnownBug061CancelBehindAJobThatIsNotPreemptedReleasesNoDestination`).
Only a gateway of the job can write to its destination, and the region's quota has no VM for one. Each possible time for that gateway breaks a promise:

| The cleanup runs | What breaks |
|---|---|
| At once, on the other job's VM | That job's floor, or its cap no longer pays for its completion |
| After the other job, and the cancel waits | The cancel holds the destination and the budget for as long as that job runs, which is this bug's first symptom |
| After the other job, and the cancel ends first | A job that has ended rents no VM, and its spend is final |

## Closed

The open case is fixed by [one allocator](one-allocator.md), which names the tests that replace the known-bug test.
