# Bug 130: an admitted deadline is missed without a fault

- **Found by** a model that measured bucket jobs on slow links. **Partly fixed.**
- **Symptom:** in the simulator, 20 objects on slow links take 119 s under an admitted deadline of 116 s. Of 40 admitted combinations of size,
  object count and deadline, five were late, by up to 10 s. Each of those deadlines was 115 or 120 s, close to the shortest that is admitted.
- **Cause:** the plan divides the bytes evenly over its VMs, while a few large segments cannot be. Admission also gives up its headroom before it refuses.
- **Fix:** a floor or deadline allows for the time in which one source VM sends a mean segment. In 84 simulated jobs near their shortest deadlines,
  the misses fell from 35 to 14, and the longest from 22 s to 6 s. `plan` does not know the segments, and can accept a deadline that `cp` refuses.
- **Second cause:** a short job's grants held only 0.5 s of spend. On slow links its gateways waited for top-ups, and sent 12% less than planned.
- **Second fix:** with a deadline, a grant holds at least 3 s if the cap's slack allows. Under a floor alone, the larger forfeits used too much of a monthly budget. Of ten jobs near their shortest deadlines on 10 Mbps VMs,
  one missed instead of seven, by 1.5 s instead of up to 7 s. A lost gateway of such a job forfeits that much more.
- **Given up** for deadlines within about 2 s of the shortest that is admitted. 10 s instead of 4 s for the ramp refuses them, but also a deadline that is met
  (`TestAdmittedDeadlineHoldsWithSlowBoots`). Spend marks that run 3 s ahead did not shorten the job either.
- **Unequal demands:** the false refusal was [fixed earlier](branch-and-price.md), and `TestSolverAgreesWithExhaustiveSearchOnUnequalDemands` covers it.
- **Tests:** `TestDeadlineAllowsForTheLastSegmentOfASourceVM`, `TestDeadlineIsNotMissedByWaitingForGrantsOnSlowLinks` and `TestKnownBug130AdmittedDeadlineIsMissedWithoutAFault`.
- **Later:** the rest was [fixed with an upper bound](unknown-costs.md), and its test inverted.
