# Returning unstarted segments

## Problem

A source gateway requested 0.3 s of segments at no less than half its planned rate, and kept them. On a link at 0.4% of the plan that is 37 s of work, and the other source VM idled for 44 s of a 57 s job.

## Options

| Option | Assessment |
|---|---|
| The leader requests segments back when a gateway is idle | Not built. It needs a new directive, and only the holder knows what it has started. |
| The holder returns them as `INTERRUPTED` | Not built. Each would cost an inspection and count toward the interruptions that pause a job. |
| **The holder returns them as `RETURNED`** | Chosen. The leader leaves the segment's record unchanged, so no stored format changes. |

A segment that has waited 1 s for its dispatch turn is returned if the rest of the backlog exceeds the request limit by 1 s at the measured rate. The planned rate then stops serving as a lower bound until the measured rate reaches half of it, or the gateway would request the segment again. The segment's ticket is released only after its predecessor's; otherwise the next segment would start at once.

## Measurements

Two source VMs copy 3.2 GB in 32 MiB parts to a loopback bucket. The builds differ only in this change, and each pair ran concurrently on five shared cores. Times are in seconds.

| Case | Before | After |
|---|---|---|
| Both links at 0.4% of the plan (32 s at the link rate) | 42.9, 38.0, 39.6, 39.2, 39.4, 39.5 | 40.2, 40.4, 38.5, 37.4, 36.9, 38.1 |
| Links at 1% of the plan, and after 3 s one source gateway at a tenth of that (about 56 s at the link rates) | No result within the 150 s timeout, three times | No result within 150 s, 132.9, 124.0 |

The first row gains only 3% in the median, far less than expected. Both builds bound the read-ahead before routes arrive (see bucket-stores.md), which had probably removed most of the original imbalance.

With one source gateway at 10% (`bench/mainjob -scenario slow-source -scale 0.003 -duration 60s`, three 8-core VMs), the job reaches 96.5, 96.5 and 96.6% of the optimum before, and 96.4, 96.5 and 96.4% after. There is no gain, because the leader replaces that straggler within seconds.

## What remains

The current segment and the chunks that are read ahead stay with the slow gateway. The read-ahead follows the planned rate, not the measured one.

The first version of the process test had a relay region. The replan for the slow link released a gateway that had an unconfirmed chunk, which was resent, so the test now has only two regions.
