# Bug 622: a leader change during the deletion of a VM charged its whole lease

- **Found by** a model testing the product, with three coordinators and the fake cloud.
- **Symptom.** The leader was killed while a paused job's VMs were being deleted. The job spent $3.09 instead of $0.08, against a VM invoice of $0.06. The bill stays below the cap.
- **Cause.** `rollback.Detector.FinishRestore` accrues each releasing gateway to its billing deadline. With no gateway left to confirm the records, `ResolveUnverifiedSpend` also forfeits the step of the limit record. That suits leases of a minute, and not final leases of hours.

## Fix

A group loses no commit until it restarts from one log, because no member resumes a Raft identity. So only a restart can be a rollback.

1. Once no job withholds money, and no gateway is unverified or being released, a leader writes the etcd key `confirmed`. Its records then allow for any earlier rollback.
2. A term that begins with that key has exact records, as a rented standby has.
3. A restarted group deletes the key before it adds its first learner. No term begins without that learner, and the learner's log has the deletion.

| Rejected option | Objection |
|---|---|
| Refund the lease once the provider confirms the deletion | Lost commits may have refunded it already, and spent that money under the same limit record |
| Write a limit record before a refund can be spent | It adds a work store write to each release, and needs a new argument for work store outages |
| A term is exact if this member applied a commit of the previous term | That term may have followed a rollback, and died before it had verified its records |
| Delete the key at the start of the first term | A learner can be promoted and elected if the restarted member dies before that |
| Count only a confirmation that the member has seen since its start | Each member that rejoins would be inexact, so repeated failovers would still pay |

- **Result.** In the simulator the spend exceeds the bill by $0.0008, with or without the leader change. It was $3.67. On real processes the two scripts spent $0.06 and $0.08, instead of $2.07 and $3.09.
  3,000 further schedules with exact terms passed (seeds 1000 to 1999: plain, with final leases, and with a billed work store).
- **Cost.** One commit after each restart of a group. No format changes; an earlier release ignores the key.
- **What remains.** A single coordinator's restart, a group's restart, and a failover before the confirmation still charge whole leases, because each may be a rollback.
- **Tests.** `TestLeaderChangeDuringAVMDeletionChargesNoWholeLease`, `TestLeaderChangeAfterARestartOfTheGroupChargesTheLeasesOfSilentGateways`, `TestTermIsExactFromAConfirmationUntilTheGroupRestarts` on real members,
  and `TestRandomFaultSchedulesKeepThePromisesInAGroup`, which mixes exact terms with rollbacks.
