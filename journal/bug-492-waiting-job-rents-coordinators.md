# Bug 492: a job that waited for a paused one rented coordinators

- **Found by** a model testing the product.
- **Symptom.** It paid $0.36 an hour without copying. With only `--deadline`, no cap bounded that.
- **Cause.** A waiting job is active, so it kept the rented coordinator, and was chosen to pay for each successor.
- **Fix.** A waiting job pays for no standby. If it waits for a paused job and no other job works, it pauses, once the coordinator that was rented for it is paid. See [the rule](metered-spend.md).
- **Cost.** On a rented cluster, such a job needs its own resume.
- **Tests.** `TestJobThatWaitsForAPausedOnePausesOnARentedCoordinator`, `TestJobWaitsForAPausedOneWhileAnotherNeedsTheRentedCoordinator`.
