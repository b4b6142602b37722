# Parts travel as pieces

## Problem

A bucket's part, of 8 MiB to 1 GiB, was one chunk. Each hop received it whole before it forwarded a byte, and reserved credit for three
of them per session. At 250 Mbit/s, 8 MiB shared among five sessions take 1.3 s per hop, and each receiver sees its senders come and go in bursts.

## Design

The source seals a part once, and sends it as *pieces* of the job's chunk size, at least 256 KiB. A relay treats a piece as a chunk. All pieces of
a part are bound to one slot and to one *target* in each destination region, which joins them and runs the usual commit. A target is
replaced when it is suspected, or after three losses of one piece.

| Choice | Reason |
|---|---|
| The source keeps the part until it is acknowledged | Sealing is not deterministic, so a second load would not fit the pieces that have arrived. It costs the source one more second of buffer |
| An incomplete part holds no credit at its target | Otherwise the pieces that complete it could wait for that credit. The sources' limits on open parts bound that memory |
| After a rejection, the part passes one gateway per region | A part that many relays carried names no culprit. The second rejection does |
| Each source has one open part per neighbor | With one in all, it sends to one target at a time, and the targets' loads collide |

Sealing each piece by itself was rejected, because the part's digest and CRC would have to be combined at the target for every store.
So was binding a part at each hop, which keeps the bursts.

## Choosing the next piece

In `TestChosenFleet`, with 12 VMs per region:

| Variant | Even VMs, percent of the rate | Rates between 1 and 2 |
|---|---|---|
| Whole parts | 92.7, after a slow start: 29.2 s in all | |
| Pieces in turn | 90, and 27.1 s in all | 86.9 |
| Pieces to the target with the least backlog | | 88.4 |
| The same, with the test's interface model corrected | 99 | 91 |

The first model let each connection have one segment in its receiver's queue, which hid 9 points and was at first taken for a fault of the scheduler.

The last 9 points with uneven VMs are not explained. 91.7% is the mean rate if no VM exceeds the profile's, and even sources changed nothing,
so the pacing of relays and destinations is the suspect.

On 64 separate machines, pieces in turn gave 60-65% of `iperf3`, and 82% with the pacer frozen. Several sources overloaded one receiver, and each
took the loss for a slow link. The guess that evenly spread pieces would suffice was wrong; receivers now assign rates to their senders.

## Messages per piece

Counted in the same test, with 9 VMs per region. A write is one TLS record on a control connection.

| Change | Status messages per piece and hop | Writes per piece and hop | Rate |
|---|---|---|---|
| VMs of 19 Mbit/s; each piece has its own timeout | 9.3 | 10.2 | 95.5% |
| The timeout runs from the part's latest piece | 0.1 | 4.8 | 95.2% |
| Uneven VMs of 100 Mbit/s; each piece is reported | | 2.6, 2.7 | 90.4, 89.4% |
| Every second piece is reported | | 2.1, 2.1 | 90.9, 89.7% |

No piece can be acknowledged before its part is complete, so the first ones were overdue while the last were unsent. Each query went to nine gateways.

## What remains

With 12 even VMs of 100 Mbit/s per region and objects of 30 MB, `TestChosenFleet` falls from 99% to 70% for five seconds, after about eight.
The coordinator lowers the route's rate without an event, and raises it again. The suspect is the source's load rate, which the estimator samples:
parts that take turns finish together, so it arrives in bursts. To see it: `-vms 12,12,12 -gbps 1.2 -bytes 30000000 -seconds 16`.

A target copies the pieces into one buffer, for about 0.1 CPU-s/GB. Opening a chunk from separate pieces would avoid that.
