# An unreachable rented coordinator counted as lost

- **Found by.** A model testing the product.
- **Symptom.** Behind a firewall or after a network outage, `cp` and `job pause` reported `paused` while the job spent, and `cleanup` destroyed it
  without `--force`. A copied configuration rented a second coordinator.
- **Cause.** 20 s of silence on one port counted as death, and an empty `rental.json` as proof that no coordinator exists.
- **Fix.** The coordinator rewrites `rented-v1/liveness` every 5 s. `findCoordinator` establishes that one serves, or that none exists, or fails. A
  listed VM is hung only if two reads 20 s apart find the same sequence number. Listed coordinators that the local record does not name are adopted
  through that file. A new one is deleted before its handoff if another is listed.
- **Rejected.** The age of the newest spend mark: a healthy job that spends little writes none for minutes, and the comparison needs two clocks.
- **Cost.** About $0.004 an hour of requests, within the coordinator's price, and a VM listing before and after each rental. Commands fail while the
  coordinator is unreachable.
- **Test.** `TestUnreachableCoordinatorIsNeitherReportedAsLostNorDeleted` and `TestCopiedConfigurationUsesTheRunningCoordinator` in `test/cloud`;
  `TestSilenceMonitorClassifiesByTheLivenessRecord`.
