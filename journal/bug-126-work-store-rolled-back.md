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
- **Synchronization of a bucket.** `rclone sync` from a backup of the same term kept the witness, and a job's spend fell from $0.075 to $0.030. A bucket now has the
  [second witness](bug-336-restore-without-birth-times.md) of a directory, at no higher price: the leader deletes a job's previous mark by name, and the listings that this saves pay
  for a replacement after two marks, or three on Azure. Only the newest one counts, so neither delayed writes nor a copy that deletes nothing forfeit a cap.
  A higher price for each mark was rejected, because the least step of a mark, which a restart forfeits, is a multiple of it. Each term makes about nine more requests.
- **Retry.** A failed replacement left a term without a witness, or with the evidence of an earlier restore. It is now repeated, with a delay that doubles.
- **Open.** A restore that skips unchanged files is missed if no witness was replaced since the backup. It then forgets the last second of marks or, in a bucket, the last few marks.
- **Tests.** `TestLeaderForfeitsTheCapOnlyOnceAfterTheWorkStoreIsRestored`, `TestRestoredWorkStoreForfeitsTheCapOfAnUnfinishedJob`,
  `TestSynchronizationOfABucketIsDetectedWithinOneTerm`, `TestMarkWitnessesOfABucketUseOnlyPrepaidRequests`, `TestFailedReplacementOfAWitnessIsRetried`,
  `TestIdentityOfAMetadataFileChangesOnlyWhenItIsWrittenAgain`, `TestKnownBug126SpendIsForgottenIfASnapshotRollsBackTheWorkStoreWithTheState`.
- **Superseded** by [the identity of the work store](work-store-identity.md).
