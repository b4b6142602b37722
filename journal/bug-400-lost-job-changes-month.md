# Bug 400: a lost rented job's spend moved from a closed month into the next

- **Found by** a model testing the product.
- **Symptom.** A rented coordinator was lost on November 30 at 06:00 UTC. In December, `cluster spend` moved $1.12 of that job's $1.24 to December, and the budget refused a job.
- **Cause.** Without a coordinator, a command counted the forfeit in the month of the mark's time plus 24 hours. The next coordinator counts it in the month of the mark.
- **Fix.** The command counts it in the month of the mark. If the longest lease reaches into the next month, it also counts against that budget, as any forfeit does.
- **Cost.** None.
- **Open.** If the job or its cancel continues in the next month, the forfeit of a mark from the last day counts there, so the earlier month's
  spend can be below its bill. `TestKnownBug400ForfeitOfAMonthsLastDayCountsInTheMonthInWhichTheJobContinues` shows it for a job that continues,
  not for a cancel. The job's total is right. No fix was tried.
- **Test.** `TestForfeitOnAMonthsLastDayIsCarriedOnlyWithinOneLeaseOfItsEnd`.
- **Superseded** by [unknown costs, times and claims in the coordinator](coordinator-upper-bounds.md).
