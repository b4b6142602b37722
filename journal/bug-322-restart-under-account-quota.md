# Bug 322: a job that gave way under an account quota could not pay for its restart

- **Found by:** a model testing the product. **Fixed.**
- **Symptom:** Two jobs of 6 MB, with caps of 1.3 to 1.4 times the stated ones, filled `provider_max_vms` of 4 with their endpoints, and both needed a cheap relay.
  One released its VMs for the other, and then paused with 45% of its cap unspent.
- **Causes:** There were three.
  1. The admission counted on the relay, and its plan also had a direct route. The job spent its slack on that route until the first solve of its fleet.
  2. `canRestart` priced only the present gateways. It omitted the relay, the quote's reserves and the chunks that the drain still sends.
  3. A high-priority job that had given way preempted the job that it waited for, up to twice, although it could not start.
- **Fix:** Such an admission is followed by a solve of the fleet at once. A job gives way only if its cap also covers the drain and the reserves of all VMs that it needs.
  A job that waits for its predecessor preempts nobody.
- **What failed:** Adding the reserves to twice the opening costs. Neither job then gave way in 22 of 192 simulated pairs of caps and priorities, although one restart would have fitted.
  With the fix both jobs finish in all 192; before it, one paused in 44.
- **Cost:** If neither cap covers a restart, both jobs wait until `--retry-for` ends, and both may pause.
- **Tests:** `TestSmallJobsWhoseEndpointsFillTheAccountQuotaRestartOnce`, `TestSmallJobGivesWayOnlyIfItsCapCoversTheReservesOfNewVMs`.
