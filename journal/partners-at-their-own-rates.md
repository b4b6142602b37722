# Partners at their own rates

## Problem

A release of 200 TB to 24 partners with uneven subsets reached 47% of the ideal on f39895f7 (53% on an earlier version), and two other seeds paused.
The guess was that a plan serves all demands in proportion, so that the weakest partner slows the others. That was one cause of six.

The job is `bench/fullsize --size-gb 2e5 --destinations 24 --subsets 24 --max-vms 64 --large-faults --step 500ms` on `measured-40`. Its cap is 1.6-2.2% above the
cheapest plan, and the rate follows that slack: on seed 1, 1.6% buys 136 Gbps per 16 source VMs, 1.25% buys 110 and 0.8% buys 90. Most losses of time were therefore losses of money.
The *small job* has 50 TB and `--max-vms 16`. Each figure is one deterministic run, and one seed moves by about a point between equivalent versions.

## Where the time went

| Stage | Cause | Measured on the small job |
|---|---|---|
| Dispatch | A gateway had one task per large demand, which stays open until it is confirmed. Its backlog returned a second | 13-17% of the planned rate had no chunk. Cheap subsets filled the gap, which left the expensive ones for the end |
| Plan | All demands advanced in proportion, and the fleet shrank to match | One partner that was refused VMs for 600 s held the job at 32 of 136 Gbps |
| Replans | With a partner unreachable, no plan was made at all | The plan stayed frozen through the outage and all link faults in it |
| Routes | A subset whose routes were cut went piecemeal on those of others. One that had fallen under 1% moved to routes for all destinations | Up to 27% of the bytes, and a third of the slack within four minutes |
| Accounting | The bytes of open tasks were estimated and deducted from all demands alike. A new leader restored only the largest destination's | 100-160 GB, or $50-75 of a slack of $300, appeared as unsent after each leader change |
| Solver | A fleet's search started from the degraded routes, with little work | The best plan was 104 instead of 136 Gbps, and the cheapest 0.7% too expensive |

## Design

- Each solve of the fleet gives every subset a *value*: its dual price in the most profitable plan with fractional VMs. Routes are then solved with a common rate and one surplus column per subset.
  A surplus may spend 80% of its subset's rent, so the common rate has precedence.
- Subsets that an unreachable destination needs are left out of the plan. The source admits none of their chunks, nor those of a subset whose routes are all cut.
- The fleet is planned as if a destination without VMs or links will recover, while the other subsets use 40% of it. Under a binding cap that destination is not separated while a quarter of the work avoids it.
- Gateways report the progress of each task, and keep two background tasks per subset. Grants are sized at the price of the subsets that remain.
- 3 s of spend and one boot of the fleet stay unplanned for the tail.

## Results

Seed 1 was used in development, and seeds 13 and 14 were not. "After" is 516da253, which has other work too: exact failovers of a group, and two fixes to funding.

| Seed | Ideal, s | Before | After | Partners' markers before, s | After, s |
|---|---|---|---|---|---|
| 1 | 2,881 | 47.2% | 82.1% | One at 5,821, and 23 at 6,098 | All at 3,505 |
| 13 | 3,100 | Paused at 99%, after 4,592 s | 85.5% | None | 3,554 to 3,621 |
| 14 | 2,901 | Paused at 90%, after 4,343 s | 82.7% | None | 3,467 to 3,506 |
| 1 with eight VMs a region and no large faults | 22,380 | 66.1% | 93.3% | 27,984 to about 33,855 | 23,964 to 23,993 |

No partner is later, and no bill passed its cap. **With large faults the goal of 85% is met on one seed of three.**

| Version | Seed 1 | Seed 13 | Seed 14 |
|---|---|---|---|
| f39895f7 | 47.2% | Paused | Paused |
| Background tasks, with other changes of that day (25a9e56a) | 67.1% | | |
| The rest of the design (6a0762b2) | 74.6% | 83.4% | 77.7% |
| 516da253 | 82.1% | 85.5% | 82.7% |

Until the last row, the simulator tested whether a group's records were exact only at the instant of a failover, whereas a real leader tests it after every commit. That forfeited $143 at one failover.

| Small job, seed 1, without | Efficiency |
|---|---|
| Nothing | 70.5% |
| The fleet that expects a recovery | 63.4% |
| That fleet, and the rates per subset | 56.8% |
| Ten times the work for a fleet, which still starts from the previous fleet's routes | 70.0% |
| Raising the estimates that are lower bounds | 70.5% |

The last two are within the noise, although each removed a visible error from an earlier version. The accounting and the postponement were not measured apart.
The small job is less efficient than the large one, partly because 25 endpoints need whole VMs.

The first target is unchanged by 6a0762b2: seeds 61001 and 61002 with `--final-check --step 250ms` have the same times and bills as on 25a9e56a.

## On real processes

`bench/operation -scenario partners -scale 0.0025 -boot 1s` ran on four cores of a host with a load of 80 to 210, and other processes shared those cores during some runs.
Every copy was right, and the invoices were 0.80-0.86 of their caps. The emulator lagged in every run, so **no timing is valid, and these runs show neither a gain nor a loss.**

| Seed | Before, percent of the plan | After |
|---|---|---|
| 31 | 76.6 | 88.7, and 39.7 at the highest load. One run at a load of 800 timed out |
| 32 | 79.2 | 71.9 and 60.6 |

Seed 32 was slower in both runs, so both versions ran again side by side, on eight idle cores each and with valid timing. This short job gains little, and seed 32 loses one point.

| Percent of the plan | Seed 32 | 33 | 34 | 35 |
|---|---|---|---|---|
| f39895f7 | 82.3 | 83.2 | 76.6 | 85.9 |
| After | 81.2 | 88.7 | 80.0 | 88.1 |

## What failed

| Tried | Result |
|---|---|
| One margin per GB for all subsets, instead of their duals | Narrow subsets took the source from the common rate. On seed 2 the rate fell from 119 to 80 Gbps as the wide ones remained |
| No spare rates, since the plan now fills the capacity | 72.6% against 74.9% (with half the rent), and a tail of 202 s against 88 s |
| Blaming links as strictly as in a job without subsets | 62.0% on seed 1. The planned rate fell by a quarter at the same slack. With raised lower bounds, 79.6% against 78.8% on seed 2 |
| Exact accounting without a reserve | The old error had been a hidden reserve. Without it the slack reached zero, grants throttled the job to 2 Gbps, and two seeds of four paused at over 99% |
| A reserve of 4 s and two boots, kept to the end | Seed 3 sent its last 200 GB at 8 Gbps with $36 unspent: 66.1%, against 70.8% for the smaller one that the last routes may spend |
| [Renting further VMs](partners-detour-vms.patch) for the subsets that run ahead | 72 instead of 58 Gbps during the outage, but 76.0% against 74.9% on its one seed. Not enough to keep |

## What stands in the way

On seeds 13 and 14, the job takes 520-610 s longer than the ideal.

| Loss | Size |
|---|---|
| The slowest of 25 listing VMs boots, and only then the fleet | 326-358 s are lost to boots. The ideal pays for one boot, of at most 120 s |
| The last 0.5% of the bytes | 80-110 s. A gateway holds up to 48 segments, and they cannot move |
| Forfeits, resends, idle VMs and the unspent cap, which the ideal does not have | $350-400, about a fifth of the slack. $150-180 of it is unspent |

A streamed part is not postponed, because it would block the parts of other subsets, so it can still go piecemeal. A new leader also sends piecemeal until its first plan.
Jobs with a floor or a deadline keep proportional rates.
