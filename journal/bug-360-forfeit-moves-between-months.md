# The forfeit of a lost job moved into every new month

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** A rented coordinator was lost in January. Its job's forfeit then counted against the budget of February, and later of March.
- **Cause.** Each read of the mark, and the rebuild of its job, assigned the unreported amount to the present month.
- **Fix.** It counts in the month of the time 24 hours after the mark, which exceeds every lease, or in the present month until then.
- **Cost.** The forfeit of a loss on a month's last day counts in the next month. So does the mark's step if a coordinator with intact state returns only then.
- **Tests.** `TestForfeitOfALostJobStaysInTheMonthOfItsLoss` and `TestForfeitOfARecoveredMarkCountsInTheMonthOfItsLoss`.
