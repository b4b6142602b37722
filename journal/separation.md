# Separating destinations

## Problem

Every lease served all destinations, so one partner's outage stopped the other within seconds.

## Design

- A segment records the destinations that it is done for, and has one lease at a time. The queue orders and gates only the work of the
  destinations that are not separated, and is rebuilt when that set changes. One queue per destination was not built: shared
  leases would have to merge them again.
- The solver's routes reach every destination of a job, so it is given a job with fewer. The cheapest catch-up counts as spent, and keeps its
  proportional part of the slack.
- A slow destination joins three background leases per source gateway, on routes for 1.25 times what it last took.
- Leases toward a separated destination are returned, not narrowed. That resends at most the chunks in flight.
- A failed store is tested by serving it again, because only a write shows that it works.
- A destination that cannot be listed counts as empty, which bounds its catch-up. It gets nothing until another pass has listed it.

Under a cap that binds, [the job's end decides](separation-under-a-binding-cap.md) whether and how a destination is separated.

## What failed

| Seen | Cause | Rule |
|---|---|---|
| The job paused before the healthy destination had its marker | The catch-up began first, and failed at once | It waits for the markers |
| A 90 s outage cost 274 s | Segments of the small catch-up, on slow routes, counted in each gateway's backlog | Minor demands run as background tasks |
| The catch-up cost $13,450, against $10,870 for the ideal | Each relay tried during the outage left a cut that was remembered for up to two hours | When one of many cuts at a region heals, the untested ones are forgotten |
| Under a binding cap, a link that was slow for 100 s separated a destination for good, and the job paused at its catch-up | The share followed deliveries that it limited itself, and the set-aside omitted packet overhead | Slow links separate only under a loose cap; a share that nothing limits quadruples; the set-aside is the cost's ceiling |
| A destination that finished early was emptied, and the job was `done` | Nothing checked it again | Every destination passes the final check at the end |
| With withheld sentinels, a destination left and rejoined every 9 s, for ever | The healthy one still counted as having work | It no longer does; if another pass is due, that pass omits what is down |

With eight destinations that lack different data, letting each demand's cheapest route run at four times its rate gained nothing:
24.0 and 26.2 s from plan to `done`, against 24.5 and 26.4 s, on an overloaded machine. It was removed.
Four later runs against a deadline of 30 s took 30.0, 42.6, 32.9 and 45.8 s, at a load of 80 to 160. The source's eight VMs need 21 s of that.

## Measurements

Full size is `bench/fullsize --seeds 1` on a measured 40-region profile, with its random faults. One run each.

| Run | First marker | Without the fault | End |
|---|---|---|---|
| Full size, loose cap, `--outage 100h` | 10,952 s | 10,894 s | `done` after 19,509 s for $26,501. The ideal needs $26,430 for the three phases at the same durations. |
| Full size, loose cap, `--slow-store 0.1` | 10,874 s | 10,894 s | The slow store then had 9.86 TB, 97% of its limit. Not run to the end. |
| Full size, binding cap, `--outage 10m` | 12,367 s | | Not separated; `done` for $23,336 of $23,350 |
| Real processes, 45 s boot, 250 MB, cut off at 20% | 96.6 s | 87.0 s quoted | `done` for $0.04623, against a quote of $0.04586 |

## A false separation

One of 50 jobs under a loose cap (seed 2009) reached 52%. While its fleet booted, one VM's slow links held it to 7% of the plan, and their estimate
kept the destination separated to the end. Slow links now count only once no VM boots, and a receiver is slow only below half of a source VM's rate.
That seed then reached 98%.

## A slow store on real processes

The simulator does not model a source gateway's queues. With `bench/operation -scenario slow-store`, the healthy destination got 604 MB in 339 s, 14% of the
source's rate, and the slow one was separated seven times. There were two causes, which were fixed together and not measured apart:

- A gateway had one stream for large objects, and a slow task's object held it. Each demand now has its own.
- Admission preferred the demand with the fewest loaded chunks, but only among those waiting. Every other free slot went to the slow demand, whose
  chunks then stayed. A demand below an equal share may now exceed the window.

| Version | Ideal, s | First marker, s | The slow store's share of its limit |
|---|---|---|---|
| Both fixes | 64 | 75.5 | 81% |
| Also a first share from the store's deliveries: 10% instead of 0.4%, because the blocked source sends nothing | 64 | 73.8, with another seed | 77% |
| The same | 480 | 492.6, 491.6, 492.7 | 95-96% |
| The same, with a 45 s boot | 765 | 854.9 | 90% |

The second row shows no measurable gain; it was kept because the event now states the true rate. What remains is the time until the separation:
12 s, and 95 s after the plan with that boot, where **the target of 1.05 is missed**. The timeout is 23 s there. Probably the empty buffers of each new gateway restart it.

That delay did not recur in seven later runs, which separated after 28 to 30 s. Three of the same size (seeds 901 to 903) took 811, 804 and 804 s: 1.060, 1.051 and 1.051.
By a trace, about 22 s of the loss is the second boot, during which only the listing's gateways send, and about 14 s is the timeout. A shorter timeout
was not built: it would gain about 1% here and nothing on 100 TB, and would separate a bucket that is briefly throttled.

Eight destinations that lack different data were late because of their [segment sizes](segment-size.md#several-demands).
