# Bug 17: a job overwrote its own source through a second mount

- **Found by** a model testing the product.
- **Symptom.** `cp volume/run/lane mirror/run`, with `mirror` a bind mount of `volume`, replaced a source file and was `done`.
- **Cause.** Overlap was decided by comparing paths.
- **Fix.** Before a gateway uses a directory, it compares its inode with the ancestors of the job's other directories on that machine. The mount table supplies the
  ancestors of a mounted subdirectory, and an inode comparison confirms each. For a file system that is attached as two devices, or on two machines, every
  listing now fails if it finds the job's own owner record at or above a source key.
- **Second report.** A subdirectory of the destination that was mounted inside the source was still missed. The mount points below each directory are now compared too.
- **Rejected.** Comparing the mount table's roots alone: NFS reports `/` for different subdirectories of one device. Comparing timestamps across devices: a snapshot has the same.
- **Remains.** Across two devices, the destination's `.hopcopy/` is written before the job fails; an empty destination inside the source is not recognized, and replaces
  nothing; neither is a source that is mounted from a subdirectory of the destination, if that destination's root is not visible above it.
- **Cost.** One `lstat` for each source directory.
- **Tests.** `TestLocationsThatOverlapThroughABindMountFailTheJob`, `TestDestinationThatIsMountedInsideTheSourceFailsTheJob`, `TestSourceThatAShareAlsoServesAsTheDestinationIsNotChanged`.
