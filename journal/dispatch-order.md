# Dispatch order under a bucket's request limits

## Problem

Segments were assigned in key order, so one key range took all requests, and its splits were left behind at once. With
`bench/fullsize --store-limits`, seed 2 reached 26% of the ideal. A cold Cloud Storage bucket needs 127 minutes for the job's
101 million writes even if every range is always busy.

## Design

- Each task comes from the part of the key space with the fewest open tasks per remaining segment.
- Spreading alone was not built. A segment of 8,192 small objects is sent in 0.4 s and takes one range 8 s, in which large
  parts queue behind it. Such segments therefore run as paced background tasks, with a window of unacknowledged objects.
- That window needs the latency without the store's queue. The least latency of a gateway would omit queues on links and starve the
  small objects; that of a task would include the store's and grow without bound. So the destination reports its commit time.
- The number of paced tasks is multiplied, per generation, by a gain times the share of their pace that they got. A fixed
  schedule was not built: one quiet minute restarts a range's 20, and last week's bucket needs no ramp.

## Measurements

Efficiency on a measured 40-region profile under a binding cap. One run each; the simulation is deterministic.

| Tasks per range | Gain | Store queue | Stripes of large objects | Seed 1 | 2 | 3 | 4 | 5 | 7 |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 1.25 | 0.3 s | 128 | 90.1% | 95.0% | 97.7% | 95.2% | 87.6% | 88.8% |
| 3 | 1.5 | 0.3 s | 128 | 80.1% | 91.6% | 97.3% | 87.8% | | |
| 3 | 1.25 | 0.6 s | 128 | 85.1% | 95.0% | 97.4% | 90.4% | | |
| 5 | 1.25 | 0.3 s | 128 | 92.5% | 95.8% | 98.0% | 95.7% | | |
| 5 | 1.15 | 0.3 s | 128 | 93.6% | | | | 89.7% | 92.9% |
| 8 | 1.15 | 0.3 s | 128 | 94.7% | | | | 89.7% | 93.0% |
| **5** | **1.15** | **0.3 s** | **8** | 94.2% | | | | 89.6% | 92.6% |

A higher gain was expected to help. It fills buffers with small objects, and the links then idle. Eight tasks per range need more
open segments for little gain. Eight stripes cost nothing, and let directories finish one after another.

The simulation models the pacer. The real one has only a unit test, and has not run against a bucket with key ranges.

After a rollback that no gateway can rule out, a spread job inspects every remaining segment before it sends it.

## The demand of a chunk that one destination holds

The test of hung VMs failed about once in twelve runs: its resumed job delivered nothing for minutes. Load was the first guess, and a
part that outlasts a lease the second. Both were wrong. A trace showed that the last part of 8 MiB was never given a route.

One destination had staged that part before the fault, so the chunk went to the other alone. The plan counted it under the demand of both,
whose routes idled at 2.5 MB/s. But the source chose routes by the chunk's own destinations, and that demand was planned at 44 kB/s.
Any job whose destinations lack different data could meet this after the loss of a source gateway.

| Option | Result |
|---|---|
| Lend the routes of an idle demand to any chunk | Not built. Those routes can cost more than the plan counts for the chunk |
| **A chunk takes the routes of the demand that the manifest counts it under** | Chosen. A pruned route costs at most the planned price |

Before, two of twelve resumed jobs stalled for about two minutes. Afterwards all of 24 took 20 to 64 s, on a
machine with a load of up to 270 on 32 cores. A pack of entries with different demands takes that of its first entry.

## The worst runs under request limits

The worst runs with `--store-limits` write to Cloud Storage at over 55 Gbps, and end in an hour of small objects at 2 to 6 Gbps. Their bucket has about 20 key ranges after four hours, where the ideal has 128 after 140 minutes.
The simulated store restarts a range's 20 busy minutes at every stall above 12 s, which the ideal ignores, and the narrower ranges often stay below 80% of their limit.

| Change | Seed 9515 | 9517 | 9518 |
|---|---|---|---|
| None, at a step of 250 ms | 91.4% | 82.9% | 90.1% |
| A cursor per task, each of which follows its own part of the key space ([patch](dispatch-order-cursors.patch)) | | 83.0% | |
| The same with ten tasks per range, and the late reserve | 90.6% | 83.6% | 61.8% |

Cursors kept more ranges busy, but a range that started late was left with most of the keys. They were dropped. Two defects that the timelines showed were fixed, and not measured apart: a new leader restarted the
ramp from one task, and in the tail the plan released source VMs for the low byte rate, each of which took 24 paced tasks with it. **The worst of 50 is still 72%** (seed 9532).

A later attempt varied the spread and the load, at a step of 250 ms. No variant is better on all seeds by more than the noise of about 2 points, so none was kept.

| Tasks per range | Gain | Stripes of large objects | Seed 9522 | 9526 | 9531 | 9532 |
|---|---|---|---|---|---|---|
| **5** | **1.15** | **8** | 84.4% | 82.6% | 86.4% | 70.5% |
| 5 | 1.15 | 128 | 81.4% | 79.1% | | 68.0% |
| 5 | 1.3 | 128 | 79.4% | 82.4% | | 74.0% |
| 5 | 1.25 | 8 | 85.6% | 82.9% | 87.8% | 71.3% |
| 8 | 1.15 | 8 | 82.3% | 82.8% | 88.3% | 71.5% |
| 8 | 1.22 | 128 | 81.7% | 84.1% | 87.7% | 72.0% |

The guess was that eight stripes of large objects distort the medians at which ranges split; more stripes lost. In seed 9532 the stalls alone delay the second split until 8,040 s, against the ideal's 2,400 s.
Even if every range then split after exactly 20 minutes, the requests would end after about 13,100 s, which is 93% of the ideal, and two more long stalls follow. Only a destination that kept its bucket busy during a
stall of 30 s could avoid those restarts. That would tune the gateway to a rule of the model, and was not built.
