# Waiting out outages

## Problem

The default `--retry-for` was the admitted plan's duration, which is zero before admission. An outage of 135 s then paused a job for good. A waiting job also kept
one VM in each region, so a longer default alone would have spent small caps on idle VMs. And `cp` failed in its own access check if a bucket was down at the start.

## Design

One monitor gives each wait a typed cause and a stage: holding, released, probing, retrying. The job keeps its phase, so nothing is listed or admitted again.

| Question | Chosen | Rejected |
|---|---|---|
| How to release | An empty goal, and the phase does nothing | The drain and new admission of a preemption: a job in its final check would list again, and each probe would need a plan |
| Probe of a store | One VM and one read, then one VM per region with real tasks | The fleet at once: a store that answers reads and fails writes would cost a boot of 60 VMs per probe |
| Interval | A twentieth of the wait's age, which adds 2.5% to an outage on average | Doubling, which adds half. It remains the limit for a job without slack |
| Little slack | As many probes as a quarter of it pays for, spaced geometrically up to the timeout | Even spacing, with which a 10 s outage of a small job would last an hour |
| Outage or mistake | A store has answered once a listing has read it, in any job of the cluster. A region has once the provider has started or refused a VM there | Requiring a report from the region, which would pause the first job of a cluster in a region that is cut off |

## What failed

| Seen | Cause | Rule |
|---|---|---|
| A job whose source region was cut off showed no reason for 13 minutes | Three failed starts were required, each with a longer timeout | One overdue VM suffices where the job has measured a boot |
| A job released its VMs just as another job freed its relay | The wait for that job counted as the outage's age | It does not |
| A probe came an hour after the outage had ended, at 99% of the main job | Probes were priced as one VM in every region, ten times too high | They are priced as their one VM |
| A job paused with 11% of its cap unspent (seed 32011, `--large-faults --store-limits`) | Its catch-up was priced at the 1 Gbps that a throttled store took at that moment | Only the best rates seen stop a job |
| A job stayed at 0.05 Gbps after a destination had returned (seed 9516, region down at submit) | A link at 0.1% of its rate scaled the whole plan to 1%, and that plan loaded no link | A scale that no window confirms expires. The job then took 32,600 s, and was slow for its first 9,000 s, which is not explained |
| A pause took 20 s while a destination answered 503 | Each retry extended the drain | Gateways report failed attempts. That pause takes 3.2 s |

## The reserve for a late outage

A plan spends the slack by its end, so an outage at 99% paused a job of $300 within minutes. A part of the job's cost now stays unplanned. The cost curve is so flat that this is expensive.
Mean efficiency of seeds 31001-31010 at a step of 250 ms, which itself costs about 1%:

| Version | Efficiency | Unspent, median |
|---|---|---|
| Waits only | 95.8% | $4 |
| And [autonomy](gateway-autonomy.md) | 95.7% | $4 |
| And a reserve of 0.04% | 94.9% | $12 |

An hour's outage in the tail or the final check drew at most $5.60 from that, in seeds 9510 and 9516. So the reserve is 0.02%. That is too little for a small job under a cap that binds, which pauses for its cap.

## Separation under a cap that binds

With `--large-faults`, seeds 32001-32024 had a median of 90.3% before the reserve. All 12 runs above 90% ended for both destinations together. In 10 of the other 12, a separated one ended later: the cap paid for the catch-up,
but then only on slow routes. In seed 32008 the healthy destination finished 13,000 s before the ideal's end, and the other 23,000 s after it (60%).
That is the documented choice of serving healthy partners first, so it stays. A rule that weighs one partner's gain against the other's loss was [built later](separation-under-a-binding-cap.md).

Fresh seeds 33001-33030, with the reserve and the final check, had a median of **87.2%, so the goal of 90% is missed**. Six weak ones that ended for both destinations together were as weak before the reserve
and the autonomy (77% to 89%), and their cause was not found. Without large faults, seeds 31001-31030 fell from 96.8% to 95.7% with the reserve and the final check, which misses 96%.
