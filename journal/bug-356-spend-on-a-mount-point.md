# A restored job ran on a writable mount point, and that spend was not counted

- **Found by** a model testing the product. A model that read the first fix found its remainder. **Partly fixed.**
- **Symptom.** A coordinator was restored from a backup of a running job, and started before its work store was mounted. The job, canceled since, ran again and passed its cap.
  The first fix paused such a job, but any command continued it, also a scheduled `cp`: in the simulator, the bill was $27.06 under a cap of $16.18. A job that was paused in the backup had no guard.
- **Cause.** A job without its mark wrote new ones to the mount point, and spent from them. After the mount, only the higher of the two amounts counted.
- **Fix.** If a directory lacks the mark of an unfinished job that has rented a VM, the job writes no mark, and so spends nothing, until a gateway confirms its records.
  If none does, it pauses and rejects `cp` and `job resume`. Only a cancel, or `job resume` with a higher cap, ends that before the mount, and both count the whole earlier cap as spent,
  as after a [detected restore](bug-126-work-store-rolled-back.md). `cp` cannot, because a scheduled one may repeat a cap that was raised after the backup.
  What the job then spends is added to the true mark once that appears, up to the cap.
- **Considered.** Forfeiting the cap as soon as the mark is missing keeps the reported spend above the bill. But the spend never falls, so each late mount without a restore would cost
  every paused job its cap. The committed amount as the test for earlier spend would block a job whose first mark was never written, because a restart forfeits that mark.
- **Cost.** A job whose gateways are gone needs a resume after a late mount, also without a restore, and a higher cap after a lost work store. Until then, `job pause` fails for lack of a mark,
  and a cancel leaves the staged data to the next job.
- **Open, with a proof.** Before the mount, the coordinators' inputs equal those of a crash at the time of the backup with a lost work store, after which they must serve.
  So the status and the monthly budget have the backup's spend, and jobs and higher caps from after the backup are unknown. Raising the cap to the same amount again spends the difference twice.
  A job that had rented no VM in the backup equals one whose work store was read-only at its submit, and continues under its cap.
- **Tests.** `TestRestoredJobIsNotResumedUnderItsCapWithoutTheWorkStore` on real processes, and those of `missing_mark_test.go`, with
  `TestKnownBug356RestoredJobReportsTheSpendOfTheBackupUntilTheMount` and `TestKnownBug356CapThatIsRaisedAgainBeforeTheMountIsExceeded`.
- **Superseded** by [the identity of the work store](work-store-identity.md).
