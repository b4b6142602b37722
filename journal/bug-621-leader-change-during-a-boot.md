# Bug 621: a leader change during a boot charged whole leases

- **Found by** a model testing the product, with three coordinators and the fake cloud.
- **Symptom.** The leader was killed while the first two VMs booted. A copy of 20 MB then spent $2.07 instead of $0.04, against a VM invoice of $0.05. Eleven leader changes took one job to $11.73. The bill stays below the cap.
- **Cause.** Join tokens are only in the leader's memory, so each booting VM is lost after a full boot timeout. No gateway can confirm the restored records, so the new leader assumes lost commits: it charges each lease to its billing deadline, and forfeits the step of the limit record.
- **Fix.** That of [bug 622](bug-622-leader-change-during-a-vm-deletion.md): the new leader knows that its records are exact. It also gives up on such a VM after the short timeout.
- **What remains.** The booting VMs are still lost, and cost their real time. Durable join tokens would avoid that, but change what the replicated state and its backups disclose.
- **Test.** `TestLeaderChangeDuringABootChargesNoWholeLease`. The simulator has no join tokens, so the test freezes the booting VMs.
