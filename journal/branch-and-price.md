# Solving the route model by branch-and-price

## Problem

A job replans at every fault, and the binary has no cgo. CBC needed 13 s to prove the optimum of one 40-region job under
a cap (70.64 Gbps on the wire), which branch-and-price found in 2.2 ms.

All figures are from a 32-core AMD EPYC shared with other work, at a load average of up to 184. Times are wall-clock and
noisy, and the load may have cost CBC some results at its limit.

## Three formulations

`go run ./bench/planner models measured-71 --regions N --destinations K --jobs 5 --seed 7` minimizes cost at one fixed
rate, that of the cheapest plan above 60% of the highest rate. CBC 2.10.8 had one thread and 20 s, and was killed at 30 s.

- The **compact model** is what `--export-lp` writes: one flow per destination subset and link, with forks. It is exact.
- The **stripe model** has 8 equal stripes with one binary per stripe and link. It lacks Cloudcast's clustering, hop limit
  and stripe-by-stripe solves, so it shows why those are needed and not how well Cloudcast does with them.

Times and excess costs are medians. "Plans" counts the jobs, of five, with a solution and with a proved optimum.

| Regions | Destinations | Branch-and-price | Compact: time | Plans | Stripes: time | Plans | Excess cost |
|---|---|---|---|---|---|---|---|
| 10 | 2 | 0.16 ms | 0.05 s | 5, 5 | 0.6 s | 5, 5 | 0.12% |
| 20 | 2 | 0.23 ms | 0.14 s | 5, 5 | 11 s | 5, 4 | 0.43% |
| 40 | 1 | 0.75 ms | 0.12 s | 5, 5 | 10 s | 4, 4 | 1.0% |
| 40 | 2 | 0.80 ms | 0.79 s | 5, 5 | limit | 5, 0 | 13% |
| 71 | 2 | 1.6 ms | 4.0 s | 5, 5 | limit | 1, 0 | 6.4% |
| 40 | 4 | 2.0 ms | 26 s | 5, 2 | limit | 5, 0 | 19% |
| 10 | 6 | 15 ms | 4.2 s | 5, 5 | limit | 5, 0 | 14% |
| 20 | 6 | 10 ms | limit | 1, 1 | limit | 5, 0 | 21% |
| 40 | 6 | 11 ms | limit | 0, 0 | limit | 5, 0 | 25% |
| 71 | 6 | 8.5 ms | limit | 0, 0 | limit | 0, 0 | |

Branch-and-price proved a gap of at most 0.02% in all 50 jobs. The compact model's median cost equalled it wherever it
had a plan. The compact model grows as 2^destinations times links, whereas the master holds only the generated trees.

## What each technique gains by itself

One technique was disabled at a time. Each figure is the CPU seconds of `bench/planner random --seed 3`, job generation
included, in three rounds in which all variants ran side by side.

| Variant | 40 regions, 2 destinations, 1,000 jobs | 71 regions, 6 destinations, 100 jobs | Largest gap |
|---|---|---|---|
| Everything enabled | 3.1, 4.1, 4.7 | 6.5, 8.7, 8.8 | 0.010%, 0.38% |
| No branching on the total VM count | 20.9, 25.1, 27.8 | 8.0, 9.3, 9.5 | 0.18%, 0.95% |
| No parent basis as a warm start | 3.9, 4.3, 5.6 | 8.2, 8.4, 8.5 | 0.010%, 0.36% |
| No VM price on unused relays in pricing | 3.5, 4.5, 5.6 | 8.3, 10.3, 10.8 | 0.010%, 0.38% |
| No new solve at the rounded VM counts | 2.8, 2.9, 3.7 | 6.8, 9.2, 9.8 | 0.010%, 0.38% |

Only branching on the total is a large gain: it takes p99 at 40 regions from 107-144 ms to 8-11 ms. Relays of equal price
replace each other, so a bound on one relay moves the fraction to the next. The warm start and the relay price gain about
10-20%, which is near the noise.

## Failures and wrong guesses

- **Removing the solve at rounded counts.** The table says that it gains nothing, so it was removed. Then 42 of 12,000
  property cases failed; those inspected had gaps from 0.1% to 11%. It was restored.
- **A margin of 1e-9 on the floor.** The simplex spent it on routes of 8e-8 Gbps and returned 79.99999992 Gbps. The margin
  now applies only after the exact floor proves infeasible.
- **Minimum billing.** VM count times rate is bilinear. The master underestimates it with a tangent, and the search also
  branches on the rate. When the tangent lay beyond the minimum-billing breakpoint and the solution at the lowest rate, no
  branch was made. Exhaustive search found a plan 2% too expensive. The interval is now bisected in that case.
- **Unequal demands.** Pricing assumed that the subset dynamic program yields a tree. When destinations lack different data
  it can enter a region twice, and 1 of 3,000 random cases was refused although feasible. Pricing now branches on the two
  links, to a depth of 3. That passes all 3,000, but it is not a proof for deeper conflicts.
- **Relaxing the gap too early.** The first schedule stopped at a 0.84% gap within 150 ms at 71 regions and six
  destinations. Its thresholds were raised at least threefold. They count operations, not time, to keep results repeatable.
- **CBC as the reference.** Its preprocessing declared 1 of 3,000 feasible models infeasible. The tests turn it off.
