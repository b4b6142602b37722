# Bug 670: a job never ends if every request takes 5 s

- **Found by** the model test with `slow-stores 5s`. A job of 22 objects was still failing its receipts after 36 minutes. At 0.5 and 2 s it made 4% and 15% more requests than without latency.
- **Cause.** A response after 4 s enables [hedging](hedged-requests.md). Each request then started again at a timeout of 0.25 or 1 s, and an abandoned attempt gives no sample that could raise it.
  Those attempts also counted as failures: with its guard's request, a receipt reached the 20 s of an outage before its timeout had doubled to 8 s. A limit record ran out of prepaid requests.
- **Fix.** The doubled timeout applies to later requests too, until a response is on time again, as in TCP. A hedge is no failure. The rule is in [515](bug-515-lease-ends-before-start.md).
- **Cost.** A stalled request that starts between a hedge and the next timely response waits twice as long for its own hedge.
- **Tests.** `TestHedgeTimeoutFollowsABucketThatHasBecomeSlow`, `TestStoresThatTakeFiveSecondsLoseNoGateway`, `TestSlowStoresLoseNoGatewayAndAddFewRequests`. The requests at 5 s are [bug 672](bug-672-slow-stores-repeat-tasks.md).
