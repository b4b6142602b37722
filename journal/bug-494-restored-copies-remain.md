# Bug 494: Azure's restored copies stayed for good

- **Found by** a model's reading, and reproduced by another.
- **Symptom.** The hot copies outlasted a cancel while a partner's region had no VM, and any job in an immutable container.
- **Cause.** Their deletion followed the cleanup of every destination. Nothing tested that the source allows it.
- **Fix.** A cleanup deletes them beside the destinations' tasks. If the source itself has no VM or does not answer, the job's reason names their prefix.
  Before its first copy, a gateway creates and deletes an empty blob and its versions, and otherwise pauses the job. See [the rule](metered-spend.md).
- **Cost.** Four requests for each gateway that restores. An immutable container keeps one empty blob for each job. The container's properties would need none, but a container SAS cannot read them.
- **Tests.** `TestCancelDeletesRestoredCopiesWhileADestinationHasNoVM`, `TestCancelWithoutASourceVMCleansTheDestinationsAndNamesTheRestoredCopies`, `TestNoRestoredCopyIsCreatedWhereItCannotBeDeleted`.
