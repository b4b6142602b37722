# Restoring the coordinators and the work store from one backup forgets the spend since then

- **Found by** reading the documented limits, and reproduced in the simulator by a model.
- **Symptom.** A job that had reported $12.59 ends with a spend of $4.60 and an invoice of $15.81. The cap and the monthly budget no longer count the difference.
- **Cause.** The spend mark is what reveals a rollback of the records. With both rolled back and the gateways gone, the state equals that of a crash at the time of the backup.
- **Fix.** Each term writes an empty witness file, and a second one named after the identity that the store gave it: a birth time, a generation, an ETag or S3's modification time.
  A restore creates the first again, and the next leader sees the difference. Each unfinished job then counts its whole cap as spent, unless its gateways confirm the records.
- **Considered.** Forfeiting the whole cap whenever the gateways are gone would pause every job after an ordinary crash. A change time also moves with `chown` or a hard link, so it is used [only without birth times](bug-336-restore-without-birth-times.md).
  Comparing a mark's age with its sequence needs a threshold above clock skew and frozen writers, and would miss a quick restore. An operator's command can be forgotten.
- **Cost.** Up to seven requests for each term. A copied work store looks the same, so moving it to another file system forfeits the unspent caps of paused jobs.
- **Given up, with a proof.** A snapshot of the file system, or a removal of newer object versions, keeps the witness. Coordinators and work store then equal those of a crash at the
  time of the backup, after which the job must continue with its unspent cap. The destinations cannot tell the two apart either: the later spend may have delivered nothing, and reading
  them needs a VM that an exhausted cap does not cover. Jobs and higher caps from after the backup are recorded nowhere.
- **Open.** In a bucket, an in-place synchronization from a backup of the same term also keeps the witness. The second witness of a directory was not built for buckets, where each job would have to prepay it.
- **Tests.** `TestLeaderForfeitsTheCapOnlyOnceAfterTheWorkStoreIsRestored`, `TestRestoredWorkStoreForfeitsTheCapOfAnUnfinishedJob`,
  `TestIdentityOfAMetadataFileChangesOnlyWhenItIsWrittenAgain`, `TestKnownBug126SpendIsForgottenIfASnapshotRollsBackTheWorkStoreWithTheState`.
