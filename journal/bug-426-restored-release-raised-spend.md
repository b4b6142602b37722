# Bug 426: a restore of the coordinators raised the spend of a stopped job

- **Found by:** two models testing the product.
- **Symptom:** A backup was taken while a job released its VMs. After its restore, the paused or done job had spent three times as much.
- **Cause:** A restored release counts its VM's whole lease, and the rebuild from the job's later mark kept that amount.
- **Fix:** If that mark is of a stopped job, the restored accounts are discarded, and the mark's total applies.
- **Cost:** None. A plain restart during a release still charges the lease, because the stop is unconfirmed.
- **Test:** `TestBackupFromTheReleaseOfItsVMsDoesNotRaiseAStoppedJobsSpend`.
