# Bug 129: a job pauses although it fits

**Found by** models that checked tight caps. One part is reproduced, and partly fixed.

| Part | Result |
|---|---|
| After a loss of state | **Partly fixed.** The new listing counts staged parts as missing, so a job of one large object paused at 69% of its cap, and finished at 97% once resumed. The decision to pause now credits the staged bytes of the spend mark, until tasks have found them. `TestStagedPartsDoNotPauseAJobAfterALossOfState` |
| The same, with about 2% of the cap to spare | **Open.** The mark's counts lag, and the restart's leases need money too. `TestKnownBug129JobPausesAfterALossOfStateAlthoughItBarelyFits` |
| Near its end; a leader change in its last seconds | **Not reproduced** in the simulator, at 1 to 1.2 times the stated cap, with and without 3 s of no leader at 60%, 90% and 97%. `TestLeaderChangeNearTheEndOfAJobAtItsStatedCapLosesNoGateway` |
| 5 s of stalled downloads | Not run again. By the figures of [tight-cap.md](tight-cap.md), the job does not fit: $0.003222 and $0.00033 of repeated reads exceed its cap of $0.003331 |
| 1% packet loss | Not run again. The recorded jobs spent 1.00 times their cap or more, so they fit at best exactly |
| A deleted destination root | Not run again |
| A hang bills for 15 minutes | Unchanged. The cap holds, and a shorter timeout would pause jobs whose store calls take minutes |

- **Tried and failed:** lowering the credit by every delivered byte. Staged ranges are not the first to be assigned, so the job paused seconds later.
- **Cost:** if the staged parts are lost too, the job pauses later than before, still under its cap.
