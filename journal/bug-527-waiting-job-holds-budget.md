# Bug 527: a waiting job reserved the budget that its predecessor needed

- **Found by** a model testing the product.
- **Symptom.** A paused job could not be resumed for lack of budget, which a job that waited for it held.
- **Cause.** Every active job reserved its cap.
- **Fix.** A job that waits for another's keys reserves nothing. When the wait ends, it reserves its cap as a resume does. See [the rule](metered-spend.md).
- **Cost.** A later job may take the budget first.
- **Test.** `TestWaitingJobLeavesTheBudgetToTheJobThatItWaitsFor`.
