# Where the main job's time goes

## Questions for many machines

On one machine all gateways share 32 cores and one loopback, so a run there cannot tell a slow machine, a long tail or waiting from a lack of CPU.

1. On the main job's own fleet, 56 gateways on separate machines, how far is the job from the hardware's limit, and in which phase? The smallest
   cluster that answers it has one machine per gateway.
2. Do a few peers per link, small chunks and the new controller hold 90% of `iperf3` with 63 gateways per region, also after a quarter of them
   is destroyed? One machine cannot run 252 gateways at their rate. The smallest cluster has one single-core machine per gateway.
3. Does a job reach the first target's 80 Gbps, and what stops it if not?

`bench/fleet` runs the job and makes the tables.

A fourth followed from the second: with 63 gateways per region the rate stayed at 73% while the processors were half idle. Is that the pacer's reaction
to delays between separate machines? Loopback has none. Sixteen single-core gateways per region are the fewest that are not a full mesh.

A fifth: do the sender's record, ownership by range and the longer grants slow the main job, and does it keep its rate while all coordinators are frozen for 45 s?
Both depend on round trips to a work store and to coordinators that share no cores with 56 gateways. The cluster is that of the first question.

A sixth: where does the time go with all 90 million objects, between buckets, with three gateways and the leader killed, under a binding cap? At about 450 µs of CPU time per object
in the gateways alone, 32 cores would need over 20 minutes and hide every wait. The cluster is that of the first question, with eight cores per endpoint gateway and seven machines for the buckets' state.
A seventh: what does each change that followed gain by itself? Each shows only at over 10,000 objects a second per gateway, which needs about eight cores for each of nine gateways.

## Method

The main job has 100 TB and takes 2.8 h at 80 Gbps. These machines tunnel their traffic, and `iperf3` carries only 20-25 Gbps between 56 of them. The full job would
take about 1,600 core-hours here, and 1,000 were available. **So these runs have the full fleet, a tenth of the rates, and 0.4% of the bytes:** 392 GB in 270,060 objects.
The third question stays unanswered. Pool hosts need no boot, and the cap was loose. Each column is one run, and processors differ by up to a factor of two between machines.

The limit is the bytes divided by what `iperf3` carried on the same pattern just before. It ignores the listing, and `iperf3` may retransmit freely.
Shares of cores come from `/proc`, and waits from the gateways' own counters. Times are seconds after the submit: when half of the machines, 90% and the last had finished.

| | 56 gateways, before | 56 gateways, after | 252 gateways, a few peers only | 252 gateways, after |
|---|---|---|---|---|
| Fault | One relay's power cut | The same | None | None |
| **Time; limit** | **436; 388** | **430; 387** | Stopped at 240, with 78% of the bytes; 201 | **305; 201** |
| Steady rate, of `iperf3` | 96% | 96% | 73% | 76% |
| Listing, on one machine | 8.4 | 8.7 | 18.7 | 9.8 |
| First chunk at a destination | 11.9, 12.6, 12.9 | 11.0, 11.0, 11.0 | 22.9, 23.1, 23.1 | 12.2, 13.0, 13.1 |
| Last chunk at a source | 413.9, 414.8, 417.9 | 409.9, 410.9, 410.9 | | 275.9, 277.0, 278.1 |
| Last chunk at the slower destination | 418.8, 418.9, 420.9 | 416.6, 418.0, 418.0 | | 277.0, 278.1, 280.0 |
| Last receipt | 418.5, 420.9, 422.2 | 417.4, 418.8, 418.8 | | 278.0, 280.2, 282.8 |
| Final check and marker | 435.2 | 428.6 | | 297.3, 298.4, 304.2 |
| Source's cores: gateway, bucket server, kernel and tunnel, stolen | 14, 4, 18, 2% | 15, 5, 17, 3% | 11, 3, 24, 1% | 14, 4, 26, 3% |
| Relay's cores | 9, 0, 31, 2% | 10, 0, 34, 2% | 10, 0, 50, 11% | 13, 0, 55, 20% |
| Destination's cores | 10, 6, 24, 0% | 11, 6, 26, 2% | 10, 4, 31, 3% | 13, 5, 38, 4% |
| Disk | 0% | 0% | 0% | 0% |
| A source waits for | Its link 97% | Its link 89%, the store 8% | Misreported | Its link 8%, its CPU 3%; otherwise for its window |
| A relay waits for | Its link 82-92% | Its link 99% | Misreported | Its CPU 62%, its link 42% (medians) |
| Small GET; small PUT, median and p99, ms | 71, 157; 60, 103 | 76, 151; 65, 263 | 57, 158; 58, 129 | 60, 259; 68, 192 |
| Part GET; part PUT | 157, 247; 153, 197 | 158, 198; 155, 416 | 148, 1,094; 150, 310 | 148, 942; 156, 397 |
| Listing page | 166, 243 | 178, 443 | 155, 245 | 169, 325 |

"Before" is the code after the bug fixes that followed release `b480bf6a`. The two "after" columns predate the last changes of [the pacer](receiver-assigned-rates.md), and the last also the concurrent pages of the final check.

**Why the last were last.** The copy has no long tail: the last machine ends within 3 s of 90%. With 56 gateways the last had the same bytes as the others, and the last source before had lost 18% of its cores to its host.
With 252, the last relay had lost 23%, and the last gateway of East had the highest CPU time per byte. The tail is the finish: 10 to 22 s, whose end is a chain of about 38 dependent requests on one gateway per destination.

With those changes, 252 other machines took **281 s against a limit of 201**, at 84% of `iperf3` once steady, with 0.06% retransmitted and no gateway lost. The listing ended at 10.9 s,
the first chunks arrived at 13.6, 13.8 and 13.9, the last at 255.8, 256.7 and 256.9, and the finish ended at 271.8, 272.7 and 280.1. A relay kept 64 descriptors instead of 302.
Its core was 12% gateway, 54% kernel and tunnel, and 15% stolen, and it waited for its link 83% of the time. The finish stayed at 21 s, although 6 s were predicted for 30,000 keys; the reason is not known.

## With the sender's record and the longer grants

The fifth question, on 56 other machines, with 358 GB in 270,030 objects, no fault, and the pacer that probes less often. One run; every copy was right.

| | |
|---|---|
| **Time; limit** | **396 s; 354 s**, from 8.08 Gbps of `iperf3`. That is 1.12 times, after 1.11 before |
| Steady rate, of `iperf3` | 95% and 96%; 0.15% of the bytes were retransmitted |
| Listing, on one machine | 7.0 s |
| First chunk at a destination: half, 90%, last | 8.9, 8.9, 8.9 |
| Last chunk at a source; at the slower destination | 378.8, 379.8, 379.8; 383.9, 383.9, 383.9 |
| Last receipt; final check and marker | 383.9, 385.8, 386.1; 395.5 |
| Cores of a source, a relay and a destination: gateway, bucket server, kernel and tunnel, stolen | 15, 5, 18, 1%; 9, 0, 29, 1%; 11, 6, 26, 1%. No disk time |
| A source waits for; a relay | Its link 89% and the store 10%; its link 98% |
| Small GET; small PUT; part GET; part PUT: median and p99, ms | 74, 140; 61, 95; 157, 202; 152, 192 |
| The last machines | Had the same bytes as the others. The last source had lost 8% of its cores to its host |

The record costs nothing that this run can see. Of the 42 s above the limit, 9 pass before the first chunk, 12 after the last, and 21 are the 5% by which the pacers stay below `iperf3`
and their ramp.

In a second run, all three coordinators were frozen for 45 s. The destinations kept 7.2 to 7.7 Gbps in every 5 s of that, as before it. The attached `cp` gave up after 45 s, just before
the new term, which ended the run. A client that has had an answer now waits 105 s.

## Past the limit

Without rate limits, the profile says 10 Gbps per VM and the machines carry about 3. One run each, stopped after 300, 300 and 85 s:

| Code | Steady Gbps | `iperf3` | What happened |
|---|---|---|---|
| Before | 9.8 and 7.8 | 22-25 | It began at 21. Then came 83 replans, 36 slow links and 6 separations |
| The controller scales the whole profile | 6.9 | 20-23 | 4 replans. Relays stayed paced at 90 Mbit/s, with idle processors |
| Pacers also recover below full use, and an ingress keeps its highest estimate | 19.4 | 20-23 | One replan. The two changes were not measured apart |

## A quarter lost, then the leader

On 252 gateways, 64 machines were destroyed at once, and the leader's 50 s later. The rate was 12.4 Gbps before, 6.3-7.5 for 10 s, and 8.2-9.2 in the next 10 s.
That is 89-99% of the survivors' earlier rate, and 71-79% of their `iperf3`. The leader's loss did not show in the rate. 2.7 of 263 GB were sent again, and every copy was right.

## What stands in the way

- With 56 gateways the job is within 1.11 times the limit, and its machines wait for their links. The rest is fixed time: 11 s before the first chunk, and 11 s after the last.
- With 252 it is within 1.40 times. Of the 80 s above the limit, 38 pass before the first chunk and after the last. The rest is the relays' one core, which is 81% busy,
  with 12 points for hopcopy. Fewer packets per byte would help more than faster code.

## The scaled job between buckets

`bench/mainjob -bucket-latency` runs the scaled main job (7 GB, VMs of 0.11 Gbps, 45 s boots, a binding cap, three kills) between S3 buckets whose 16 large objects hold 95% of the bytes.
One run each on a 32-core AMD EPYC VM, with seed 941. The quote is 179 to 186 s, of which 90 are two boots.

| Stores | Submit to done, s | The eight sources' rate before the kills, of their limit |
|---|---|---|
| Directories | 190 | 100% |
| Buckets at 20 ms, no kills | 205 | About 80% |
| Buckets at 20 ms | 235, 240 | About 80% |
| Buckets at 200 ms | 249, 269 | About 75% |

**This is the next bottleneck.** The first guess was the stores' latency, but 20 ms costs nearly as much as 200. A single source VM reaches its limit in both kinds of store, so the loss needs a fleet.
After the kills the controller takes the shortfall for slow VMs and replans to cheaper routes, which doubles it. The cause was not traced. The suspects are the parts, which have a bucket's
minimum size while buffers and windows shrink with the scale, and the few large objects among eight sources. The first would explain why 56 VMs of 1 Gbps reached 95% above.
A run at four times the scale was to decide that, but its host was contended and the emulator lagged.
