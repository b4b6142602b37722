# Bug 376: `cleanup --force` left a coordinator running at a provider that the settings lack

- **Found by** a model testing the product.
- **Symptom.** On a second machine whose `providers` lacked the source's provider, `cleanup --force` exited with 0. The coordinator and that provider's gateways kept running.
- **Cause.** The search of [bug 332](bug-332-unsearched-provider.md) is part of the check that `--force` skips, and the deletion covered only the configured providers.
- **Fix.** It also covers the provider of each source region, unless that region's liveness record shows that its last coordinator is gone.
- **Cost.** One list request for each work store, and one read for each at such a provider. Without a login there, the command deletes the rest and fails.
- **Test.** `TestForcedCleanupDeletesACoordinatorAtAProviderThatTheMachineLacks`.
