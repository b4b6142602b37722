# Bug 464: a link that heals in two steps is not probed again

- **Symptom:** Two direct destinations under a loose cap. One link falls to 10%, improves to 30% and then heals. Its destination stays at 0.0065 of 0.016 Gbps,
  the status names the link, and no `link_recovered` follows. It costs time only. It occurred in 3 of 6 runs on real processes, and in 2 of 4 with that day's first build.
  In virtual time, 2 of 24 schedules showed it, both with a link at 30% and source VMs whose egress limits the job.
- **Cause:** The slowdown ends at the retry, and `applyDrop` then makes 30% the link's estimate, because that is above `profileErrorShare`. No slowdown is left to expire.
  `HasSlowLinks` stays true, so `Tracker.adaptShare` fixes the trailing share. If that share offers the link no more than its estimate, the estimate cannot rise, and each waits for the other.
  Runs whose share reached 1 before the estimate fell recovered within 6 s of the heal.
- **Fix:** A link that has not proved its recovery is not taken for an error of the profile. At 30% it stays in a slowdown, which expires and is tested again.
- **Test:** `TestTrailingDestinationRecoversAfterItsLinkHealsInTwoSteps`. The fix has run only in virtual time.

## A fix that failed

Under a loose cap, the share was no longer fixed after a period in which no link to the destination was saturated, or in which its senders were full.
It then followed the existing rule: `trailingLoad` times the ratio of the delivered bytes.

| Test | Result |
|---|---|
| 24 schedules in virtual time | Both affected ones recovered within two minutes, and the other 22 were unchanged |
| 14 runs on real processes, on an overloaded host | 6 had not recovered 60 s after the heal |

A log of two such runs showed a link without any wait, and a share that stayed at 0.6. The link carried about 80% of its plan, so 1.25 times the delivered ratio was probably
within `minShareChange` of the present share. Why it carried only 80% is unknown. The higher share also lowered the planned rate of the other destination, from 0.018-0.020 to about 0.015 Gbps.

Not tried: multiplying the share itself by `trailingLoad` in such a period, and lowering it again if the link saturates; or letting an estimate below half of the profile's
rate expire as a slowdown does. A pass in virtual time does not suffice for either, and a real run reaches the state only about half of the time.

A later test on real processes recovered in 6 of 6 runs, where 6294ea30 stayed slow in 2 of 3.
