# Bug 622, open: a leader change during the deletion of a VM charges its whole lease

- **Found by** a model testing the product, with three coordinators and the fake cloud.
- **Symptom.** The leader was killed while a paused job's VMs were being deleted. The job spent $3.09 instead of $0.08, against a VM invoice of $0.06. The bill stays below the cap.
- **Cause.** `rollback.Detector.FinishRestore` accrues each releasing gateway to its billing deadline. With no gateway left to confirm the records, `ResolveUnverifiedSpend` also forfeits the step of the limit record. That suits leases of a minute, and not final leases of hours.
- **Test.** `TestKnownBug622LeaderChangeDuringAVMDeletionChargesWholeLeases`: $3.67 above the bill, and $0.0008 without the leader change.

## Why it is open

These options were considered by reading; none was built.

| Option | Objection |
|---|---|
| Refund the lease once the provider confirms the deletion | Lost commits may have refunded it already, and spent that money under the same limit record. A second refund lets the bill pass the cap. The machine sees the same records in both cases |
| Write a limit record before a refund can be spent | The new leader would then detect such a loss. It adds a work store write to each release, and needs a new argument for work store outages |
| The consensus layer reports a term as exact if this running member applied a commit of the previous term, and the group has not restarted since | The most direct fix, also of [621](bug-621-leader-change-during-a-boot.md). A wrong answer lets the bill pass the cap, and the machine's random schedules cannot check it, because exactness is their input. It needs fault tests of real coordinators |
