# A second machine missed a coordinator in a new source region

- **Found by.** A model testing the product.
- **Symptom.** With a configuration that was copied before that region got its work store, `cleanup` deleted the running coordinator without
  `--force`, and `cp` rented a second one.
- **Cause.** Discovery listed only the regions of the local `work_stores`, while deletions cover all regions.
- **Fix.** Discovery lists all regions of each provider that can host a coordinator, and fails for one whose work store is unknown. Still open: that
  machine misses the coordinator while its region or provider cannot be listed, and its monthly budget omits the unknown work store.
- **Rejected.** Failing whenever any region cannot be listed would let an unused region block every command again. Registering each work store in the
  others would bring back one that the user has abandoned.
- **Cost.** A listing of all regions before and after each rental.
- **Test.** `TestCopiedConfigurationFindsACoordinatorInARegionWithoutItsWorkStore` in `test/cloud`. `TestKnownBug181MonthlyBudgetOmitsAnUnknownWorkStore`
  shows the open budget.
