# Bug 419: the monthly budget lowered the forfeit of a job without its mark, which then passed its cap

- **Found by** a model testing the product.
- **Symptom.** A restored job was resumed with a higher cap while another job reserved most of the budget. $0.20 counted as spent instead of $1.00, and it spent $1.44 under a cap of $1.20.
- **Cause.** The resume let the budget lower the cap, forfeited only that much for the [missing mark](bug-356-spend-on-a-mount-point.md), and then forgot that the mark was missing.
- **Fix.** The resume is rejected while the budget does not cover the whole forfeit.
- **Cost.** Such a job waits for other jobs to end or for a higher budget, or is canceled.
- **Test.** `TestMonthlyBudgetDoesNotLowerTheForfeitOfAJobWithoutItsMark`.
