# Bug 161: a second job replaced a running job's copy through another name of its directory

- **Found by** a model testing the product.
- **Symptom.** One job wrote to `/mnt/out`, and another to `/mnt/out/sub` in a second region or through a link. The second replaced a verified copy, and both were `done`.
- **Cause.** The coordinator took the directories for separate stores and relied on the owner record. The gateway accepted any owner of its cluster and relied on the coordinator.
- **Fix.** A gateway accepts a running owner above its destination only if the coordinator names it as an enclosing job, whose keys are then compared. It resolves links
  first. An outage or an undecodable record at an ancestor no longer counts as no owner.
- **Remains.** If the outer destination was empty at its listing and has not been written yet, it has no owner record that the inner job could find.
- **Cost.** Under another name, a subdirectory is refused even if the running job has no key there.
- **Tests.** `TestClaimBelowARunningJobOfTheClusterNeedsItsCession`, `TestOutageOfAnAncestorIsNotTakenForAMissingOwner`.
