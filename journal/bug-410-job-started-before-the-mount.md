# Bug 410: the mount of the work store stranded a job that had started before it

- **Found by** a model testing the product. **Open.**
- **Symptom.** A job started on the bare mount point, and was paused. After the mount, `cp` was told to mount the work store, and a higher cap turned a spend of $0.07 into $100.35.
- **Cause.** The guard of [bug 356](bug-356-spend-on-a-mount-point.md) takes each missing mark for a sign of restored records. This job's marks were hidden below the mount.
- **Tried.** A term that lost its claim handed the jobs whose marks were not missing to the next term of the same process. An unmount also ends a claim, so a paused job then
  wrote its marks on the bare mount point. A restore of the coordinator forgot $0.76 of its spend under a cap of $1.30. That change is reverted. An older claim does not
  distinguish a mount from an unmount, because a mount point can have one too. Accepting only the jobs that began in the ended term has the same fault.
- **Open, with a proof.** The inputs of a term are records with spend, and a directory that has an older claim and no mark of the job. A restored coordinator
  on a mount point that an earlier term has used sees the same, and must not continue. Copying the job's marks into the work store continues it without a forfeit.
- **Tests.** `TestPausedJobDoesNotContinueAfterAnUnmount`, `TestKnownBug410JobThatStartedBeforeTheMountStaysPausedAfterIt` and `TestKnownBug410JobThatStartedBeforeTheMountNeedsItsMarksCopiedAfterARestart`.
- **Superseded** by [the identity of the work store](work-store-identity.md).
