# Bug 519: an early cancel leaves the owner record

- **Found by** a model testing the product. If a claim's reply took 3.3 s, a cancel before admission left `owner.json` without a warning, and another cluster's job failed there.
- **Cause.** Such a job released its claims inside its drain, which ends after 3 s without progress. It marked each destination as finished when it assigned the task, whatever the result.
- **Fix.** It enters the finish phase like any other job, where only a result finishes a destination, and a failure gives the warning about staged data. That removes `StartClaimRelease` and `needsGatewayForClaims`.
  Its first tasks still need no limit record, and an exhausted cap does not interrupt them for 3 s. The rule is in [515](bug-515-lease-ends-before-start.md).
- **Cost.** Such a cancel waits for a slow store, as any other does.
- **Tests.** `TestCancelBeforeAdmissionWaitsForASlowRelease`, `TestCancelBeforeAdmissionWarnsIfItsReleaseNeverEnds`.
- **What failed.** Without the 3 s bound, a job whose destinations overlap never ended: one gateway's cleanup waited for a pin of its store's identity, which the leader refuses.
  That destination was never opened, so it now counts as finished. `TestLocationsThatOverlapOnASharedStoreFailTheJob` showed it.
