# A second machine missed a coordinator in a new source region

- **Found by.** A model testing the product.
- **Symptom.** With a configuration that was copied before that region got its work store, `cleanup` deleted the running coordinator without
  `--force`, and `cp` rented a second one.
- **Cause.** Discovery listed only the regions of the local `work_stores`, while deletions cover all regions.
- **Fix.** Discovery lists all regions of each provider that can host a coordinator, and fails for one whose work store is unknown. Before a rental,
  its region is registered in the other work stores. A registered region must be listable, and a machine that lacks its work store rents nothing
  under a monthly budget, which would omit that spend.
- **Rejected.** Failing whenever any region cannot be listed would let an unused region block every command again. Adding registered work stores to
  the configuration would bring back one that the user has abandoned.
- **Cost.** A listing of all regions and of each registry before and after each rental, and one write to each other work store.
- **Test.** `TestCopiedConfigurationFindsACoordinatorInARegionWithoutItsWorkStore` and `TestCopiedConfigurationDoesNotIgnoreANewerWorkStore` in
  `test/cloud`.
