# A restored job ran on a writable mount point, and that spend was not counted

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** A coordinator was restored from a backup of a running job, and started before its work store was mounted. The job, canceled since, ran again and passed its cap.
- **Cause.** A job without its mark wrote new ones to the mount point, and spent from them. After the mount, only the higher of the two amounts counted.
- **Fix.** If a directory lacks the mark of an active job that has spent, the job writes no mark until a gateway confirms its records. If none does, it pauses.
  What it spends after an operator's resume is added to the true mark once that appears, up to the cap.
- **Cost.** A job whose gateways are gone needs a resume after a late mount or a lost work store, also without a restore.
  A resume before the mount spends from the backup's amount, as it must if the work store is lost.
- **Tests.** `TestRestoredJobSpendsNothingOnAMountPointUntilItIsResumed` and `TestJobWithoutItsMarkContinuesIfItsGatewaysConfirmTheRecords`.
