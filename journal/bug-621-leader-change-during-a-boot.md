# Bug 621, open: a leader change during a boot charges whole leases

- **Found by** a model testing the product, with three coordinators and the fake cloud.
- **Symptom.** The leader was killed while the first two VMs booted. A copy of 20 MB then spent $2.07 instead of $0.04, against a VM invoice of $0.05. Eleven leader changes took one job to $11.73. The bill stays below the cap.
- **Cause.** Join tokens are only in the leader's memory, so each booting VM is lost after a full boot timeout. No gateway can confirm the restored records, so the new leader assumes lost commits: it charges each lease to its billing deadline, and forfeits the step of the limit record.
- **Why it is open.** Both charges are skipped only with `HasExactRecords`, which [needs evidence that an election does not give yet](bug-622-leader-change-during-a-vm-deletion.md). No fix was built. Durable join tokens would avoid the loss itself, since the VM could then join and confirm the records. They change what the replicated state and its backups disclose.
- **Test.** `TestKnownBug621LeaderChangeDuringABootChargesWholeLeases`. The simulator has no join tokens, so the test freezes the booting VMs.
