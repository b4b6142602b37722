# A second machine missed a coordinator in a new source region

- **Found by.** A model testing the product.
- **Symptom.** With a configuration that was copied before that region got its work store, `cleanup` deleted the running coordinator without
  `--force`, and `cp` rented a second one.
- **Cause.** Discovery listed only the regions of the local `work_stores`, while deletions cover all regions.
- **Fix.** Discovery lists all regions of each provider that can host a coordinator, and fails for one whose work store is unknown. Before a rental,
  its work store and each older one are registered in each other. A registered region must be listable, and a machine that lacks its work store rents nothing
  under a monthly budget, which would omit that spend.
- **Rejected.** Failing whenever any region cannot be listed would let an unused region block every command again. Adding registered work stores to
  the configuration would bring back one that the user has abandoned.
- **Cost.** A listing of all regions and of each registry before and after each rental, and two reads for each older work store. The first rental in a
  region must be able to write to the older work stores.
- **Regression.** Every rental first wrote to all other work stores, so a write outage at one provider blocked jobs that did not use it. Another
  model found it. An entry is now written once, by the newer region (`TestWriteOutageOfAnotherWorkStoreBlocksNoRental`).
- **Test.** `TestCopiedConfigurationFindsACoordinatorInARegionWithoutItsWorkStore` and `TestCopiedConfigurationDoesNotIgnoreANewerWorkStore` in
  `test/cloud`.
