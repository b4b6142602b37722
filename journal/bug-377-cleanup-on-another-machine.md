# Bug 377: `cleanup --work-bucket` deleted the files of a job that another machine started

- **Found by** a model testing the product.
- **Symptom.** A `cp` on a second machine started while a cleanup was deleting the work bucket. The cleanup deleted the running job's files there, including
  its coordinator's liveness record.
- **Cause.** The cleanup checked for a coordinator and for unfinished jobs once, before it deleted. The lock of [bug 337](bug-337-cleanup-releases-the-lock.md) is local to one machine.
- **Fix.** The cleanup writes `cleanups/ID` in each work bucket before it lists the coordinators, and deletes it last. A rental lists that directory between the creation of its
  VM and the handoff, so at least one sees the other. It also lists it before the creation, to pay for no VM in the usual case. A second cleanup refuses too, because the
  first to end deletes both markers. `rental.json` holds the ID, so the next cleanup or rental on the same machine deletes the marker of a killed cleanup.
- **Considered.** A second check by the cleanup only shortens the window. A marker that expires would let a suspended cleanup continue after a job has started.
- **Cost.** Two listings for each rental. After a killed cleanup, other machines rent nothing in those regions until its marker is deleted; their error names the file.
  An earlier release ignores the marker.
- **Tests.** `TestNoMachineRentsACoordinatorDuringTheDeletionOfTheWorkBucket`, `TestRentalIsAbortedIfACleanupHasStartedBeforeItsVMExists`,
  `TestMarkerOfAKilledCleanupIsDeleted` and `TestRefusedCleanupLeavesNoMarker`.
