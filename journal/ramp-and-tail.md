# Ramp and tail of a job

## Problem

In steady state the gateways deliver the planned rate, but a job took 3 to 4.7 s longer than its plan. A 60 s job may
lose 3.15 s. Runs are `bench/mainjob` on `measured-40`, on 16 cores of a shared AMD EPYC guest, one run each.
"Seed N" is `-regions random -seed N`.

An event trace of a job planned at 6.0 s, with a 180 ms round trip to the farther destination:

| Time, s | Step |
|---|---|
| 0 to 0.1 | Three gateways start |
| to 0.8 | TCP, TLS and the inventory call: three round trips, for an empty destination |
| to 1.1 | Planning, and 39 more gateways start |
| to 1.85 | About 2,600 handshakes, bound by CPU, and one round trip for the first credit |
| to 7.4 | The sources send |
| to 8.4 | The queues drain, unevenly |
| to 8.9 | The last uploads are completed and their receipts written: two round trips |
| to 9.1 | Receipts are checked and VMs released |

## Changes

| Change | Job | Before, s | After, s |
|---|---|---|---|
| Destination gateways report an empty store through the leader | Planned at 5.8 s | 8.87 | 8.09 |
| A chunk goes to the peer with the fewest unreleased bytes, instead of the fewest in flight | Seed 1, 12.1 s | 15.42 | 14.89 |
| | Seed 3, 12.1 s | 15.92 | 15.81 |
| Routes are paced at 1.00 instead of 1.03 times the plan, with a 100 ms instead of a 25 ms burst | Seed 1, 60.3 s | 63.54 | 62.77 |
| | Seed 2 | 64.11 | 62.76 |
| | Seed 3 | 64.33 | 64.12 |
| | Seed 4 | 63.85 | 63.75 |
| The least in-flight limit adds two round trips of the longest route to 750 ms | Seed 3, 8.1 s | 85% of the plan in steady state | Not run again at that size |

In the first row, the plan exists at 0.23 s instead of 0.80 s. The rest of that gain belongs to two changes that were not
measured by themselves: a source gets its first segment without asking, and processes start with more processors.
The report helps only a first copy. A rerun still waits for its inventory.

Choosing by bytes in flight never levels the peers' queues, so the first gateway of a region kept the backlog that it
collected while the others started. In seed 1 the slowest late chunk took 3.2 s, and 2.5 s after the change.

The pacing gain of 1.03 was meant to make up for interruptions. But an optimal plan saturates a link of nearly every
route, so the excess only fills queues. Short jobs hid this, because the queues grow by 30 ms per second.

One small file took 2.09 s. With the empty report, and one data connection dialed during the listing, it takes 1.51 s
(medians of 11).

## What failed

The leader told sources the remaining time, and they skipped routes that would finish after the route of median latency
(commit "overlay: stop long routes early so that all routes finish together"). In seven pairs of runs the gain was
-0.03, -0.16, 0.07, -0.13, 0.34, 0.04 and 0.25 s, so it was removed. The guess that one route was late was wrong:
the late chunks were behind single gateways, on routes of ordinary mean latency.

## Not built

Jobs with round trips near 300 ms still lose 3.2 to 3.8 s. Two more round trips could go:

- Sending before the first credit needs a second way to reserve a receiver's memory.
- Writing a receipt in the call that completes an upload would record it before the source has compared the
  destinations' checksums.
