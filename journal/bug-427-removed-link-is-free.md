# Bug 427: a link that left the profile was metered at $0

- **Found by:** a model testing the product.
- **Symptom:** The coordinator restarted with a profile that had no link from a running job's source. The job sent the rest of its data, and reported $0.0003 of an egress of $0.0054, so the cap did not bound it.
- **Cause:** The stored plan stayed in force. A link that the profile lacks has the highest price of its region's other links, which is zero if there are none.
- **Fix:** A copying job pauses if the profile lacks a link of its plan. While it drains, that link costs at least the plan's price. A resume makes a new plan.
- **Cost:** The job also pauses if other routes remain.
- **Open:** Messages from a region without any link in the profile are still priced at zero. In
  `TestKnownBug427MessagesAreMeteredAtZeroOnceTheProfileLosesAllLinksOfTheirRegion`, a restart removes the links from a destination, the plan uses
  none of them, and the job finishes with a price of zero for its replies. The cap is promised only at the profile's prices. No fix was tried.
- **Tests:** `TestJobPausesWhenTheProfileLosesALinkOfItsPlan`, `TestPlannedLinkThatLeftTheProfileIsMeteredAtThePlannedPrice`.
- **Later:** the open part was [fixed with an upper bound](unknown-costs.md), and its test inverted.
