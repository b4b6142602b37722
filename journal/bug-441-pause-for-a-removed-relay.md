# Bug 441: a job paused when its relay region left the profile

- **Found by** a model testing the fix of [bug 427](bug-427-removed-link-is-free.md). No release had it.
- **Symptom.** The coordinator restarted with a profile without a job's relay region. The job stopped that gateway, and then stayed paused, although the direct link remained.
- **Cause.** `pauseIfLinkIsMissing` also counted the links of a relay that had been stopped, which carry no further data.
- **Fix.** It skips the links of a relay region that is not allowed, so the job makes a new plan.
- **Cost.** None.
- **Test.** `TestJobContinuesWhenItsRelayRegionLeavesTheProfile`.
- **A second fault.** The last report of that region's gateway was rejected for its link count, so the gateway counted as lost and forfeited about $0.05.
  That bound no longer depends on the profile (`TestFinalReportOfARelayWhoseRegionLeftTheProfileIsAccepted`). The simulator's gateways did not show the fault.
