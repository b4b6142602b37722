# Bug 410: the mount of the work store stranded a job that had started before it

- **Found by** a model testing the product. **Partly fixed.**
- **Symptom.** A job started on the bare mount point, and was paused. After the mount, `cp` was told to mount the work store, and a higher cap turned a spend of $0.07 into $100.35.
- **Cause.** The guard of [bug 356](bug-356-spend-on-a-mount-point.md) takes each missing mark for a sign of restored records. This job's marks were hidden below the mount.
- **Fix.** A term that loses its claim hands the jobs whose marks were not missing to the next term of the same process, if that starts within a minute. No backup can have replaced
  their records, so they write new marks and continue.
- **Cost.** None.
- **Open, with a proof.** After a restart or a change of the leader, the inputs are records with spend, and a directory that has an older claim and no mark of the job. A restored coordinator
  on a mount point that an earlier term has used sees the same, and must not continue. Copying the job's marks into the work store continues it without a forfeit.
- **Tests.** `TestJobThatStartedBeforeTheMountContinuesAfterIt` and `TestKnownBug410JobThatStartedBeforeTheMountNeedsItsMarksCopiedAfterARestart`.
