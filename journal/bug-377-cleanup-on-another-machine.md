# Bug 377: `cleanup --work-bucket` deletes the files of a job that another machine starts

- **Found by** a model testing the product.
- **Symptom.** A `cp` on a second machine starts while a cleanup is deleting the work bucket. The cleanup deletes the running job's files there, including
  its coordinator's liveness record.
- **Cause.** The cleanup checks for a coordinator and for unfinished jobs once, before it deletes. The lock of [bug 337](bug-337-cleanup-releases-the-lock.md) is local to one machine.
- **Test.** `TestKnownBug377CleanupDeletesTheFilesOfAJobThatAnotherMachineStarts`. It writes that record itself. A version with a real `cp` showed
  the same deletion, but under load the rental outlasted the timeout of the cleanup's blocked request.

## Open

No fix was built. A second check only shortens the window. A fix needs a new file in the work store: the cleanup writes it before it lists the coordinators and
deletes it last, and `cp` reads it between the creation of its coordinator and the handoff. It also needs a rule for the file that a killed cleanup leaves.
