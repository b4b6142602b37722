# Bug 162: a destination that kept only its empty directories was not repaired

- **Found by** a model testing the product.
- **Symptom.** The recipient removed every file during a job and left the directories. The job was `done` with 27 of 40 files.
- **Cause.** The keys that detect an emptied destination could be empty directories.
- **Fix.** The check of [bug 6](bug-006-emptied-during-gateway-loss.md) takes a file from each receipt file, and the listing's sample key is never a directory.
- **Cost.** None.
- **Tests.** `TestSampleKeyIsNoDirectory`, `TestSuccessorDetectsAnEmptiedDestination`.
