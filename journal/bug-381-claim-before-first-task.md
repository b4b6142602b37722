# Bug 381: a job that was stopped during its boots kept its claim

- **Found by:** a model testing the product.
- **Symptom:** A job was paused while its source VM still booted, and then canceled. It left `owner.json` at each destination
  without a warning, which locked out other clusters.
- **Cause:** A destination gateway sampled its inventory, and so claimed the destination, as soon as it had a topology. The
  coordinator assumed that a job without a task has no claim.
- **Fix:** The topology asks for the sample only once the listing is assigned.
  Recording each sample instead would have made such a cancel rent VMs.
- **Cost:** A destination that boots before the last endpoint no longer prepares its first inventory page during that wait.
- **Open:** A job that 36b45491 paused during its boots still keeps its claim if it is canceled without a resume.
  `TestKnownBug381CancelKeepsTheClaimsOfAJobThatAnEarlierReleasePausedDuringBoot` loads the records that the simulator of that release stored:
  the cancel runs no finish task and gives no warning, unless a resume has started the listing. The simulator has no `owner.json` itself. No fix was tried.
- **Test:** `TestJobThatIsPausedAndCanceledDuringBootLeavesNoOwnerRecord`, `TestDestinationIsSampledOnlyOnceTheListingIsAssigned`.
- **Superseded** by [unknown costs, times and claims in the coordinator](coordinator-upper-bounds.md).
