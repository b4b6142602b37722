# Bug 332: a machine without the coordinator's provider took a running job for lost

- **Found by** a model testing the product.
- **Symptom.** On a second machine whose `providers` lacked the source's provider, `job status` deleted the job's gateways and said `paused`, and `cp` rented a second coordinator.
- **Cause.** The search for a coordinator covered only the configured providers, and an omitted one counted as having none.
- **Fix.** It also covers each source region at another provider, unless that region's liveness record shows that its last coordinator is gone. If the region cannot be listed, the command fails and deletes nothing.
- **Cost.** One read for each such work store. Without a login to that provider, commands fail until its last rental has ended, or for as long as its work store is unreadable or unknown and not abandoned.
- **Test.** `TestMachineWithoutTheCoordinatorsProviderDoesNotTakeItForLost`.
