# The restore of a work store without birth times was not detected

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** After `cp -a` of the coordinator's directory and of a work store on FUSE, a job forgot $0.12 of its spend and passed its cap.
  By reading, so did `rsync -a --delete` from a backup of the current term, on any file system.
- **Cause.** The [witness](bug-126-work-store-rolled-back.md) had no identity without a birth time. It was also written only once in a term, so a restore could skip it as unchanged.
- **Fix.** The change time stands in for a missing birth time, with a tolerance of 2 s. In a directory, a second witness is replaced within a second of each spend mark.
- **Cost.** Without birth times, `chown -R` or `cp -al` of the work store forfeits the caps of paused jobs. Up to two empty files are replaced each second while marks are written.
- **Tests.** `TestFileWithoutABirthTimeIsIdentifiedByItsChangeTime` and `TestRestoreThatSkipsUnchangedFilesIsDetectedWithinOneTerm`.
