# Bug 142: regression tests only replayed a seed, and CI omitted the upgrade

- **Found by** a model that reviewed the tests.
- **Symptom:** with its fix reverted, eight of the nine replays still passed.
- **Cause:** any change of the machine or the simulator changes what a seed leads to.
- **Fix:** each situation is constructed, and the test requires that it occurs. The seeds remain as further random schedules.
  CI builds the previous release from the history, and runs both upgrade scenarios of the audit from it.
- **Cost:** one more build, and about 140 s of scenarios that run beside the others.

| Seed | Test | With the fix reverted |
|---|---|---|
| 1000445 | `TestNewLeaderPublishesATopologyForAJobWithoutAPlan` | Fails |
| 2001902 | `TestWorkForOneOfThreeSourceVMsDoesNotKeepLoweringThePlan` | Fails |
| 3001931 | `TestRequiredCostIncludesADestinationThatWasNotListed` | Fails |
| 3000693 | `TestRollbackForfeitsNoMoreThanTheNewestMark` | Fails |
| 7001009 | `TestResumeForAnUnlistedDestinationKeepsTheCountsOfTheOthers`, which existed | Fails |
| 9600229 | `TestSpendDoesNotDecreaseWhileNoGatewayConfirmsARollback`, which existed | Fails |
| 3000845 | `TestDerivedCapIsReportedOnceAMarkRecordsIt`, which existed | Fails |
| 101729 | `TestCancelIsReportedAtAnExhaustedCap` | Passes. A cap must now cover the marks of a stop, and no attempt reached the old situation |
| 9200113 | `TestSourceThatWakesAfterTheMarkersIsNoLongerAPeer` | Passes. That fix was in the simulator, and the woken source's tasks do not get as far as publishing |

A second model reverted the first four fixes, and each test failed. All nine seeds still run, so no check was lost. The last two tests are not evidence for their fixes.
