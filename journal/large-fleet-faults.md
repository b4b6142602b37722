# A large fleet through three faults

## Problem

A job of about 140 gateways to four destinations, in which a quarter die at once, a relay region is cut off and the leader dies, was reported at 63% of the source's limit.
The goal was 85%. In the simulator, 1.5 PB with the same faults reached 82-89% of the ideal, and the goal was 92%.

The script of the 63% was not kept, so `bench/recovery -scenario large-fleet` is a new one, and **its figures are not that run's**. 24 source VMs send through two relay regions into a chain of
four destinations, on 144 VMs and three coordinators, under a loose cap. Rates are a thousandth of 10 Gbps, because the gateways then use about 7.7 of 10 cores of an AMD EPYC guest. The faults come
after 20%, 50% and 75% of the bytes. The limit is the bytes over the source's egress, without any boot. Every copy and bill was checked. `TestChosenFaultSequence` runs the same sequence in virtual time.

## Where the time goes on real processes

`-scale 0.001 -content synthetic -fleet-duration 90s -fleet-silent` freezes the quarter, so only timeouts reveal it. Each cell has the seconds lost against the limit in three runs,
which alternated between the versions. A phase lasts until the next fault. "After" also has other changes of that day.

| Phase | No boot, before | After | `-fleet-boot 10s`, before | After |
|---|---|---|---|---|
| Start | 3.8, 4.1, 3.7 | 3.0, 2.7, 3.2 | 23.8, 24.0, 23.5 | 23.5, 24.9, 23.2 |
| A quarter frozen | 3.8, 4.0, 4.1 | 3.2, 3.1, 2.9 | 6.7, 7.1, 7.3 | 6.4, 8.7, 7.7 |
| Relay region cut off | 2.4, 3.2, 2.7 | 2.3, 2.0, 2.3 | 9.0, 7.8, 10.1 | 5.0, 4.9, 6.1 |
| Leader killed | 0.5, 0.3, 0.8 | 0.2, 0.3, 0.4 | 5.0, 0.5, 1.4 | 1.0, 3.8, 4.5 |
| Last 5% and finish | 0.5, 0.5, 0.5 | 0.8, 0.3, 1.0 | 0.6, 0.5, 1.4 | 0.4, 2.8, 5.8 |
| Submit to done | 94, 100, 99 | 93, 97, 97 | 131, 126, 131 | 122, 131, 134 |
| **Percent of the limit** | **88.4, 87.9, 88.0** | **89.8, 91.2, 89.9** | **65.6, 68.5, 66.6** | **70.3, 65.7, 64.8** |

The seeds are 11-13 and 31-33. The host's other cores were heavily loaded during the last two of each.

- **The start** is two boots, because the fleet is rented only once a lister has reported, and 3 s of process starts and of filling five hops.
- **The quarter** costs what the worst region has lost, for 5 s and a boot. The source is at its quota, so its frozen VMs are replaced half a boot later still. Resends are 2-3% of the bytes.
- **The relay region** costs half of the rate until its gateways are suspected at 2 s, and 30% until the detour has booted. Before, the detour was rented after 5 s and half a boot.
- **The leader** costs nothing while the gateways hold work. In a job's last 12 s they hold only about one second of it, and the change then costs about 1 s.
- **Without boots there is no long tail:** the last 5% of the bytes and the finish lose under 1 s. The sources wait for their own egress throughout, and send 101% of the plan between the faults.

| Other variants, one run each | Before | After |
|---|---|---|
| Files in directories, killed instead of frozen, 60 s, a cap of 1.2 times the plan | 87.8% | 90.2% |
| The same, while other programs took 2 to 4 of 8 cores; another seed | 65.8% | |
| No link between the source and a destination, so that acknowledgements cross the relays too; 60 s | | 86.1% |

So two things reproduce a figure near 63%: boots of an eighth of the job's length, and a lack of cores. Without both, the old version already met the goal.
The emulator's lag was 1.4 to 8.6 s in the timed runs, above its own bound of 2% in most, and was 34 s in the starved one.

## Changes under a loose cap

Each against its parent in virtual time: `-source-vms 12 -gbps 0.01 -bytes 100000 -seconds 60 -boot 5s`, seeds 21-23.

| Change | Percent of the limit | Cost |
|---|---|---|
| None | 68.9, 68.2, 68.4 | |
| A spare for each eight VMs of a region | 69.3, 68.9, 69.7 | 11% more VMs. With the detour, the invoice on real processes was within 0.3% without boots, and from 2.4% lower to 3.1% higher with them |
| A detour as soon as a relay region is silent | 69.8, 69.9, 70.8 | If the region returns, the detour's VMs stay until the next solve of the fleet |

The plan fills every VM of every hop. Each hop of the chain then received a few percent less than the one before it, the queues grew, and arrivals needed about 15 s to reach 99% after the start
and after each fault. With spares they need about 4 s.

## The simulator

`bench/fullsize --size-gb 1.5e6 --destinations 4 --keys-per-gb 400 --max-vms 64 --large-faults --step 500ms`, one deterministic run each. Seeds 16 and 17 were not used in development.
The last column also has other changes of that day.

| Seed | Before | Routes test 5% more | And background tasks, and an exact failover | After |
|---|---|---|---|---|
| 13 | 82.6 | 87.1 | 90.5 | 91.1 |
| 15 | 88.4 | | | 91.1 |
| 16 | 86.9 | | | 87.7 |
| 17 | 92.8 | | | 93.4 |
| 12 on `measured-40` | 80.1 | | | 89.6 |

| Seconds, as the simulator divides them | Ideal | Elapsed | Transfer at the steady rate | Boot and listing | Stalls | Other faults and the tail |
|---|---|---|---|---|---|---|
| Seed 13, before; after | 37,207 | 45,034; 40,860 | 42,003; 39,472 | 263; 267 | 454; 361 | 2,316; 760 |
| Seed 15, before; after | 51,214 | 57,932; 56,223 | 50,832; 45,626 | 207; 222 | 713; 648 | 6,179; 9,728 |

Detection, replacement and resends are not where these jobs lose. Under a cap that binds, the time follows from how full the cheapest links are, so the timelines were extended by each link's true rate.

| Found | Cause | Change |
|---|---|---|
| During seed 13's catch-up, a cheap link that had carried 320 Gbps was planned at 112-180 for 8,000 s. Elsewhere such links stayed 5-15% below their true rates | The source's egress was full. A full VM uses no spare rate, so the estimate could fall but never rise | Routes test 5% more on a link that has not been the limit for a minute, as they did under a floor, and are solved again once it is |
| A catch-up and the main demand together sent 90% of their plan | Gateways returned the further tasks of each demand as exceeding their backlog | Those are background tasks. At 300 TB, it reached its last 25 s about 4% of the job sooner; a late cut then paused that run |
| Seed 12 forfeited $810 at once | The leader died while a destination's gateways were cut off, which forfeited the step of the limit record | [A group's failover is now exact](bug-622-leader-change-during-a-vm-deletion.md), and the simulator models that. Without that model, seed 13 ends at 90.7%; seed 12 ends at 86.3% if that one failover is not exact |

[The controller's journal](controller.md#the-marginal-price) had dropped the 5% test, because it slowed a job on a true profile. That version raised the estimates for the fleet too, and kept the
overshoot until the next periodic solve. At 100 TB on `measured-40`:

| Flags and seeds | Before: mean, worst | After | Largest loss |
|---|---|---|---|
| `--large-faults --step 500ms`, 1-12, with the 5% test alone | 92.3, 79.0 | 93.0, 84.9 | 0.6 points |
| `--final-check --step 250ms`, 71001-71012, the first target | 95.3, 92.9 | 95.5, 91.9 | 2.1 points |

The invoices stayed within the same caps. Seed 71007 pauses at 99% in both versions, and is not in those figures: it spends its slack before its cheap link drifts to 1 Gbps.

## Wrong guesses

- The first real runs lost 100 s before the first fault. The emulator had reached its 20,000 descriptors: `--scale` also slows each connection, and equal prices gave a plan with 25 links. The profile is now scaled instead, and has one cheapest tree.
- Spares first seemed to gain 7 points in virtual time. The harness had made gateways silent by delaying their packets, and their late reports started the overload grace in one version only. Those runs were discarded.
- Seed 13's projected cost once fell by $1,600 within 4 s, which looked like a volume tier that the planner had missed. It was the low estimate above, which had just recovered.
- Replacing a silent gateway at 2 s instead of 5 s was not built. It would gain about 0.5 s here, and forfeit a gateway for each short freeze.

## The spares were reverted

The slow runs below suggested the spares (88f5f5f8), so the same seeds ran without them, on 194 or 213 VMs in all. That is the present code.

| Percent of the limit | f39895f7 | With spares | Without |
|---|---|---|---|
| No boot, seeds 11-13 | 88.4, 87.9, 88.0 | 89.8, 91.2, 89.9 | 89.2, 89.6, 90.2 |
| Boots of 10 s, seeds 31-33 | 65.6, 68.5, 66.6 | 70.3, 65.7, 64.8 | 69.6, 70.0, 70.0 |

The last column ran later, not alternately, and the emulator lagged by up to 4.6 s. Spares gain under one point without boots for 11% more VMs, and lose up to five with them.

## What stands in the way

**With boots of 10 s and the spares, the changes gained nothing on average, and two of three runs were slower.** In those two, the plan after the cut stayed at 80-92% of the limit until the end, on 149 VMs,
which the table counts under the later phases. The old version twice lowered its target to 118 VMs at that point, and raised it about 10 s later. Estimates that fell while the quarter was missing
would explain both, and spares may keep them from rising, because no VM is then loaded above its estimate. That was not traced, and virtual time, whose links have no limits, does not show it.

**With boots, 85% is out of reach for a job of this length.** Two boots of 10 s and the replacements' boots allow about 77%. Renting the fleet before any listing would save one boot, but would spend on jobs that have nothing to copy.

**The simulator misses 92% for four of five seeds.** The ideal knows each outage and the drift, and is only a lower bound.

| Efficiency | All faults | Without `--large-faults` | With them, but `--true-profile` |
|---|---|---|---|
| Seed 13 | 91.1 | 94.6 | 93.4 |
| Seed 16 | 87.7 | 90.4 | 88.3 |

- The large faults cost about 3 points. Seeds 15 and 16 wait through their destination's whole outage, about 8,000 s, because their caps do not pay for a catch-up. The ideal can save for one from the start.
- Seed 16 loses 9.6 points without any large fault, and the drift explains under one. That loss was not traced.
- Before, seed 15 needed 1,170 s to resume after its wait: the source's region refused VMs for 600 s, and the job asked again only 220 s after that had ended, because the delay doubles up to 4 min. That delay is unchanged.
