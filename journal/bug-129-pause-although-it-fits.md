# Bug 129: a job pauses although it fits

**Found by** models that checked tight caps. One part is reproduced and open.

| Part | Result |
|---|---|
| After a loss of state | **Open.** The new listing counts staged parts as missing. A job of one large object paused at 69% of its cap, and finished at 97% of it once resumed. A fix needs the listing to ask for staged parts, and was not built. `TestKnownBug129JobPausesAfterALossOfStateAlthoughItFits` |
| Near its end; a leader change in its last seconds | **Not reproduced** in the simulator, at 1 to 1.2 times the stated cap, with and without 3 s of no leader at 60%, 90% and 97%. `TestLeaderChangeNearTheEndOfAJobAtItsStatedCapLosesNoGateway` |
| 5 s of stalled downloads | Not run again. By the figures of [tight-cap.md](tight-cap.md), the job does not fit: $0.003222 and $0.00033 of repeated reads exceed its cap of $0.003331 |
| 1% packet loss | Not run again. The recorded jobs spent 1.00 times their cap or more, so they fit at best exactly |
| A deleted destination root | Not run again |
| A hang bills for 15 minutes | Unchanged. The cap holds, and a shorter timeout would pause jobs whose store calls take minutes |

**Tried and reverted:** crediting the bytes that the spend mark shows as delivered without a receipt. They include small published objects,
which the new listing adopts anyway, so those were credited twice. `TestConcurrentJobsStayWithinEachMonthsBudgetUnderFaults` failed with it.
