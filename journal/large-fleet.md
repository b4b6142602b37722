# 252 gateways on separate machines

## Questions for many machines

The job took 350 s against a limit of 251: 24 s before the first chunk, 85% of `iperf3` while steady, and 27 s after the last chunk.

1. What does a link wait for while the job is 15% below `iperf3`? Loopback has no pacing, no shaper and no host that withholds a core.
   Sixteen single-core gateways per region are the fewest that are not a mesh, and showed the same loss.
2. Why does the finish take 21 to 27 s on separate machines, and 5 s in virtual time? The same cluster answers it, with all the objects and smaller sizes.
3. Do the changes hold at 63 gateways per region? Only 256 machines can say.

## Result

**The goal of 1.15 times the limit is missed: 1.21.** Most of the step from 1.39 belongs to the benchmark's bucket server and to other hosts, and about 0.05 to the product.

The job has 475 GB in 450,050 objects (`bench/fleet`, `profiles/large`, `-seed 77 -runs 5`), a loose cap and no fault. The limit is its bytes over what `iperf3` carried to the slower
destination: 15.5 Gbps after the runs, and 15.3 before them. The machines have one core, a tunnelled network, and processors that differ by up to a factor of two.
The last three columns share one set of machines, and ran from right to left. **Each is one run**, and not the three alternate ones that a comparison needs: a failed
start and the run with one index machine took their time. "After" also has the other commits between `f39895f7` and `8264d4d4`. Every copy was right, and none was rewritten.

| | `6294ea30`, other machines | Before (`f39895f7`) | After | After, one index machine |
|---|---|---|---|---|
| Machines with the buckets' state | 1 | 6 | 6 | 1 |
| **Time; limit, s** | **350; 251** | **308; 245** | **297; 245** | **357; 245** |
| Steady rate, of `iperf3` | 85% | 92% | 95% | 88% |
| Listing, on one machine | 21.8 | 12.9 | 13.5 | 13.6 |
| First chunk at East: half, 90%, last | 24.0, 24.1, 24.2 | 14.6, 15.3, 15.3 | 15.4, 15.6, 15.7 | 16.0, 16.4, 16.9 |
| Last chunk there | 320.0, 322.0, 322.9 | 284.6, 286.1, 286.5 | 276.6, 278.3, 279.4 | 329.9, 336.1, 337.2 |
| Last receipt | | 284.4, 286.9, 289.8 | 276.2, 278.7, 282.3 | 326.1, 335.0, 340.0 |
| Final check and marker: West, East | 335.7, 341.2, 349.5, divided | 304.5, 307.6 | 293.8, 296.0 | 356.7, 355.5 |
| A source's core: gateway, bucket server, kernel and tunnel, stolen | | 13, 4, 20, 1% | 13, 4, 21, 1% | 11, 3, 23, 2% |
| A relay's | 12, 0, 48, 17% | 12, 0, 45, 2% | 13, 0, 46, 5% | 11, 0, 48, 12% |
| A destination's | | 12, 6, 25, 1% | 13, 6, 27, 1% | 10, 4, 30, 2% |
| Machine 0's | | 1, 19, 34, 1% | 1, 18, 32, 2% | 0, 19, 48, 28% |
| A relay waits for its link; a source | 92% | 96%; 10% | 96%; 47% | 77%; 25% |
| Small PUT: median, p99, ms | 69, 551 | 67, 123 | 69, 132 | 614, 2,611 |
| Part PUT | | 156, 275 | 159, 286 | 416, 2,152 |
| Listing requests | 6,531 | 4,218 | 3,444 | 3,448 |
| Retransmitted; spend | $96.57 | 0.04%; $96.37 | 0.09%; $96.42 | 0.05%; $96.55 |

No machine used its disk. The copy has no long tail: the last machine ends within 2 s of 90%, with the same bytes as the others. The last receipt is that of a large object's completion.

**One index machine is too few for this fleet.** In the last column its host withheld 28% of its core, and it was 95% busy. The small objects, many of which come last, then arrived at
4,000 to 6,000 a second instead of 11,000. The first column's index was less busy by its median, but its listing of 21.8 s was not reproduced.

## The steady rate

A temporary build logged what each link and session waited for. Sixteen gateways per region ran for 36 to 59 s, where `iperf3` carried 247 Mbit/s per machine. Rates are means over the relays' links to East.

The sources sent exactly their planned rate, which the controller had lowered from 250 to 210. Each relay had **a queue of 8 to 22 MB for one target**, and under 3 MB for most of the other four.
That target's arc is the relay's own, so it gets three ninths of the relay's pieces. Three rules then held each other in place:

- The sessions of a link took turns at its pacer. While the pacer was the limit, which was 40% of the time, the queued session got no more than the others.
- It therefore used 90% of the rate that its receiver allowed, and the receiver allows 10% more than it measures. The limit never grew.
- A link with a queue counts as saturated, so the controller took the delivered rate for its capacity. The queue neither grew nor drained.

| Variant | Mbit/s | Retransmissions per sample |
|---|---|---|
| Turns, on a first set of machines | 211, 215 | 0.1 |
| Turns; a sender may grow by 30% instead of 10% | 210 | 0.3 |
| Turns; all pacers make up 80 ms instead of 25 | 207 | 0.7 |
| Turns; receivers divide 104% of their ingress instead of 96.5% | 215 | 0.6 |
| Turns, on a second set, as are the rows below | 211 | 0.1 |
| **The oldest chunk first, counting its wait in the lane** | **221, 226** | 0.2, 0.1 |
| That; a session makes up 50 ms | 223 | 0.4 |
| That; 100 ms, and receivers divide 98.5% | 215 | 1.4 |
| That, with link rates frozen at the profile | 230 | 0.3 |

Raising a limit gains nothing while the queued session cannot use it. Frozen links gain 2 to 4% more, but would not follow a link that slows.
In virtual time, with smoothing forced on, 12 gateways per region went from 94.4 to 95.5% of their rate; the receivers' share bounds that at 96.5%. Links on loopback and through the emulator are not smoothed, so their order is unchanged.
The change doubles the retransmitted bytes of the full run, to 0.09%. It was not run on the 56 gateways of the main profile.

[The earlier conclusion](receiver-assigned-rates.md#what-stands-in-the-way), that the relays' core was the limit, was wrong for most relays. One whose host withholds its core does send only 145 to 190 Mbit/s.

## The finish

It takes 7 s with 450,000 objects on one 32-core machine, and 10 to 17 s on single cores. Virtual time has shown 5 s because it has no CPU time, few objects, and no [probes of the server's order](listing-order.md).
East's 17.4 s after its last chunk, in the "after" run:

| Seconds | Step |
|---|---|
| 3.5 | The last objects' completions and receipts, and a spend limit record |
| 2.2 | Open the writer, and read 671 receipt files |
| 3.7 | 451 pages of the destination, and about 600 probes |
| 1.4 | A new task, which revokes the writers |
| 4.2 | Read the receipt files again, and write the 33 merged files of the delivery record with their checksum lists, through a link of 250 Mbit/s |
| 2.4 | A new task writes the summary and the marker; the VMs stop |

| Change | Gain by itself |
|---|---|
| Listings that start together share the probes of their common ancestors | 1,958 probes became 1,214 at the destinations, and 72 became 34 at the source. The finish took 14.0 and 17.1 s before, and 10.9, 13.1, 14.5 and 15.7 s after, on different gateways: within the spread of their processors |
| The rest of an overdue first slice gets at most four pieces for as many keys as that slice has checked | **Not measured.** A large rest was divided into four pieces per gateway whatever its size, which is 252 tasks, each with a writer, two searches and its probes. That would explain the first column's many finishing machines and its requests. No run here had such a rest |

Rejected by arithmetic:

- **Dividing the check from its start.** A divided step costs about 3.3 s in tasks, searches and probes, and the undivided one takes 3.7.
- **Copying receipt files into the record from 512 receipts instead of 2,048.** It would save about 2 s, and add up to 0.4% to the writes of every job of small objects.
- **Remembering that a stem is no directory.** The copy creates directories between the inventory and the check.

## The listing

It waits for round trips: its core is idle for about half of the 12 s. The requests rise to 85 a second by the fifth second, and fall to 30 from the eighth. The last five ranges then each have 30 pages,
and the stride of the earlier pages cannot divide them. Virtual seconds for 450,000 keys, 24 requests at a time:

| Variant | This shape | Sum of nine shapes | Requests per page, this shape |
|---|---|---|---|
| Before | 8.5 | 69.1 | 1.14 |
| A window that grows four times as fast | 8.5 | 69.1 | 1.14 |
| Ranges of 6 pages instead of 12, which grow half as fast | 8.9 | 66.2 | 1.20 |
| Ranges of 8 pages, which grow a quarter as fast, and eight splits a round | 6.9 | 58.2 | 1.22 |
| Finer splits whenever half of the request slots are free | 7.2 | 62.6 | 1.17 |
| Only once a range has found the end, from a range's third page | 6.7 | 59.8 | 1.17 |

The last is kept, within half of the budget for wasted requests: with all of it, one shape exceeded the bound of 1.12 requests per page. Its test's shape takes 6.6 s instead of 7.8.
**On real machines it gained nothing:** 13.5 and 13.6 s against 12.9 and 13.4, with the same fall in the requests. The probes, which the virtual server lacks, probably use up that half of the budget. This was not traced.

Splitting this listing among gateways was not tried. The first split follows 65,536 keys, after 3.3 s, and each shard then starts as slowly; the estimate is 1.5 s less, and duplicates would be missed.

## What stands in the way

The goal allows 37 s above the limit, and the job takes 51.

| Seconds | Where | Why |
|---|---|---|
| 15.5 | Before the first chunk | Admission needs the whole listing, which runs on one gateway |
| 13 | A steady 95% of `iperf3` | Receivers divide only 96.5% of their ingress, because retransmitted bytes are billed |
| 5.5 | The ramp, and the queues' drain | The remainder; not traced |
| 17.4 | After the last chunk | The table above: about 10 s are one core's and one link's work on 450,000 receipts, and the rest a chain of requests |

The first and the last do not grow with the bytes. The same objects with twice the bytes would be within 1.13 times the limit, by arithmetic.
