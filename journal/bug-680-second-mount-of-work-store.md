# Bug 680: a second mount gives a job access to the work store

- **Found by** a model that named the work store through a bind mount.
- **Symptom.** A job wrote into the work store, and others copied its files to a destination.
- **Cause.** The gateway's check resolved only symbolic links.
- **Fix.** It also compares inodes and mounts, as the checks between a job's locations do.
- **Cost.** A few `stat` calls when a directory is opened. A share that is attached as two devices is still not recognized.
- **Test.** `TestSecondMountGivesNoJobAccessToTheWorkStore`.
