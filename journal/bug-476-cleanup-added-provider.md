# Bug 476: a cleanup overlooked a provider that another machine had added

- **Found by** a model testing the product.
- **Symptom.** `cleanup --force` deleted the coordinator and said that no VM was left, while an Akamai relay billed without end.
- **Cause.** It visited only the providers of its own configuration and of the source regions.
- **Fix.** The liveness record names the rental's providers until it has deleted its gateways. A cleanup, and the deletion of a lost coordinator's gateways, visit those too.
  By [the rule](errors-are-not-absence.md), a record that cannot be read or a provider without a login is an error after the other deletions.
- **Cost.** One read for each work store. The record has a new field, which earlier builds ignore and do not write.
- **Remainder.** The record of a work store that this machine's configuration lacks cannot be read, so its providers are unknown.
- **Test.** `TestForcedCleanupVisitsAProviderThatAnotherMachineAdded`.
