# With copies in place, the cap that a refusal stated was refused again

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** With more than 10,000 equal copies without receipts, a job at the stated cap listed twice and was refused with a higher cap.
- **Cause.** The fix of bug 128 lists again under a tight cap. The refusal after the first listing did not count that listing.
- **Fix.** While copies are uncompared, a dry run's quote counts the estimate of another listing as spent. A job that finds no plan is quoted
  again in the same way, so that the stated cap and every alternative in its refusal include that listing.
- **Tried.** Skipping the second listing if the cap does not cover it. The job was admitted, and then paused although all copies were equal.
- **Cost.** The stated cap is higher: $0.0126 for a job that spent $0.0088. The estimate is high, so a dry run can be refused under a cap that its job would just fit.
- **Tests.** `TestAdoptionFinishesAtTheCapThatItsRefusalStates`, `TestAdoptionFinishesAtTheCostThatItsDryRunQuotes` and
  `TestDryRunIsRefusedIfItsCapOmitsTheListingThatComparesAllCopies`.
