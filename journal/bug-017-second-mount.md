# Bug 17: a job overwrote its own source through a second mount

- **Found by** a model testing the product.
- **Symptom.** `cp volume/run/lane mirror/run`, with `mirror` a bind mount of `volume`, replaced a source file and was `done`.
- **Cause.** Overlap was decided by comparing paths.
- **Fix.** Before a gateway uses a directory, it compares its inode with the ancestors of the job's other directories on that machine. The mount table supplies the
  ancestors of a mounted subdirectory, and an inode comparison confirms each. For a file system that is attached as two devices, or on two machines, every
  listing now fails if it finds the job's own owner record at or above a source key.
- **Second report.** A subdirectory of the destination that was mounted inside the source was still missed. The mount points below each directory are now compared too.
- **Rejected.** Comparing the mount table's roots alone: NFS reports `/` for different subdirectories of one device. Comparing timestamps across devices: a snapshot has the same.
- **Third report.** Across two devices, an empty destination inside the source has no owner record yet, and that of a destination above a mounted source is out of
  its sight. With a share or separate machines, the destination now writes its identity file before the listing starts, which fails if it finds that file. For each
  range of keys to write, the destination also looks for one of the source's objects below each of their directories. Where size and time match, it creates an empty
  probe, and the job fails if the source, or a mount inside it, shows that file. The match alone would refuse a destination that holds an earlier copy there.
- **Cost.** One `lstat` for each source directory. With a share or separate machines, the listing starts a round trip after the destinations have opened their stores,
  and costs one call for each range with a key to write, and one `lstat` for each of its directories.
- **Tests.** `TestLocationsThatOverlapThroughABindMountFailTheJob`, `TestDestinationThatIsMountedInsideTheSourceFailsTheJob`, `TestSourceThatAShareAlsoServesAsTheDestinationIsNotChanged`,
  `TestNewDestinationInsideTheSourceFailsTheJobThroughAShare`, `TestShareOfASubdirectoryOfTheDestinationIsNotChanged`, `TestEarlierCopyInASubdirectoryOfTheDestinationIsNotTakenForTheSource`.

## Fixed: the probe of a lost gateway

A probe stayed, possibly inside the source, if a gateway died between its creation and its removal. Its key is now synced to the metadata directory first, and each job
removes the recorded probes before it ends its claim. That costs three syncs for each probe. `TestProbeOfALostGatewayIsRemovedByItsJobOrTheNextOne` shows it.
