# On a rented cluster, a cap that the monthly budget had lowered stayed lowered

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** After the budget was raised, `job resume` was refused because the lowered cap did not cover a coordinator.
- **Cause.** The command checked and sized the rental with the job's present cap. Only the coordinator knew the cap that a resume restores.
- **Fix.** A job's status has that cap as `unlowered_max_cost_nanodollars`. A resume or a repeated `cp` rents, and asks for confirmation, with it.
  A cancel restores no cap, as on any other cluster.
- **Cost.** None.
- **Test.** `TestOnlyACancelKeepsTheCapThatTheMonthlyBudgetHasLowered`.
