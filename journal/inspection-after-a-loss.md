# Sending while lost segments are inspected

## Problem

In [the main job with all 90 million objects](where-the-time-goes.md#all-90-million-objects), one of eight source gateways was killed. The other seven then sent 0.04 to 0.6 Gbps
instead of 5.8, for 24 s, with empty buffers and no wait of any kind. The estimator took that for slow VMs, the fleet shrank from 52 to 28 and grew again, and the rate was back after 70 s.

The dead gateway had about 35 open segments, whose objects had mostly arrived without receipts. Their new holder must compare those: by the code, four requests at each destination and two
at the source for each object, 256 at a time. At 55 ms that is 10 s for a segment of 8,192 objects. All that time the task held the gateway's dispatch turn, and filled its backlog.
Earlier runs had too few objects per second for this to show.

## Options

| Option | Outcome |
|---|---|
| The leader assigns such segments as background tasks | Not built. They would need a queue of their own, and background tasks also take a dispatch turn |
| The task takes a new turn after its inspection | Not built. It would hold entry slots while it waits behind a task that needs them |
| Every inspection yields its turn at once | Not built. After a leader change, one gateway would collect many segments whose inspection is short |
| **After 1 s, a task that is still inspecting at its turn leaves the order and the backlog, and later sends beside the others** | Built. It applies only while the links would otherwise idle, and to at most 16 tasks at a time |
| More than 256 objects at a time, or attributes from the read that hashes | Not built. The inspection still takes as long, which a loss near the end of a job adds to its tail |

## Measurements

`go test ./test/linerate -run TestChosenFleet -vms 3,3,3 -lost 0.34 -gbps 0.15 -bytes 2000 -seconds 25 -fleet-latency 50ms -fleet-seed 11`, in virtual time, has only 3,000 objects a second per gateway.
Its steady rate rose from 88.9% to 93.1% of the survivors', and its duration fell only from 46.0 to 45.7 s.

A first comparison on real processes used four shared cores, and is void: other load took the processors during the second run, and its segments were too small to show the stall.

On [separate machines](where-the-time-goes.md#what-the-before-runs-showed), this change alone raised the rate around two kills 1.49, 1.23 and 1.41 times. With all objects, the survivors kept 3.4 to 4.6 Gbps after the kill.
Under a very loose cap, one run with this change still dipped for 6 s, 20 s after the kill, while the sources were at their memory limit.
