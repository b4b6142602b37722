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
A seventh: what does each change that followed gain by itself? They concern thousands of objects a second per gateway, which needs about eight cores for each of nine gateways.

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

## All 90 million objects

The sixth question. **Scaled:** the rates are a tenth, as above, and the 90,001,000 objects hold 484 GB instead of 100 TB. Small ones have a mean of 2 kB instead of 55 kB, and 1,000 large ones 320 MB.
Sizes and the objects per run directory are log-normal: `-runs 1000 -small 90000 -run-skew 1.5 -small-size 2000 -large 1 -large-size 320000000 -seed 571`. So a gateway gets over ten times the main job's
objects per second. Requests take 50 ms and are free, and the buckets have no rate limit. Each endpoint has eight cores, which it shares with its bucket server.

A source gateway, a relay, a gateway of West and the leader are killed after 200, 270, 340 and 415 s, and each restarts 45 s later. The quote is $105.47 for the fastest plan, and a cap of $106 binds at admission.
The bytes over `iperf3`'s 8.1 Gbps take 480 s. The sources' CPU time in the last column, with their bucket servers and kernels, fills all their cores for 537 s, which is **the limit**.

Each column is one run. Neither "before" run (`f39895f7`) could end in the time that the cluster was held, so they were stopped. "After" (`516da253`) ran on other machines, which lost twice as much to their hosts.

| | Before, $106 | Before, $110 | After, $106 |
|---|---|---|---|
| **Time; limit** | Stopped at 312 s, with 25% of the bytes | Stopped at 660 s, with 46% | **1,095 s; 537 s.** It had 67% at 660 s |
| Gbps before the first kill | About 5.2 | 4.7 | 4.5 |
| In the 45 s after the source's kill; after the relay's | About 1.3, with 25 s under 0.3 | 3.3; 4.9 | 3.8; 4.1 |
| From West's kill to the leader's; then until 660 s | | 3.2; 1.6, with 100 s under 1.2 | 4.2; 4.5 |
| Listing: half, 90%, last | Ended at 58 | 56.9, 71.2, 72.0 | 61.2, 62.6, 63.6 |
| First chunk at the slower destination | | 74.4, 74.4, 74.4 | 66.0, 66.0, 66.0 |
| Last chunk there; last receipt | | | 958.2, 959.7, 960.5; 967.8, 968.4, 968.8 |
| Final check and marker | | | 1,088.6, 1,089.4, 1,093.7 |
| A source's cores: gateway, bucket server, kernel and tunnel, stolen | | 25, 13, 3, 3% | 34, 17, 5, 7% |
| A relay's; West's | | 5, 0, 12, 3%; 30, 16, 4, 3% | 6, 0, 17, 9%; 30, 18, 5, 4% |
| A coordinator's two cores; disk | The leader 13% | 5-12%; 2% | 9-15%; 3%. No gateway used its disk |
| A source waits for its link, credit, the store, its CPU | | 22, 4, 3, 28% | 46, 1, 5, 45% |
| A relay for its link and credit; West for its CPU | | 47, 16%; 26% | 66, 22%; 9% |
| Small GET; small PUT; listing page: median and p99, ms | | 66, 195; 58, 136; 152, 191 | 70, 243; 61, 163; 158, 247 |
| Part GET; part PUT | | 151, 343; 151, 268 | 155, 463; 153, 316 |
| `HEAD` requests at West; its largest gateway | | 9.6 M; 4.6 GB | 4.9 M; 3.9 GB |
| Copies | None wrong or rewritten | None wrong or rewritten | All right, none rewritten, no early marker. $102.88 spent, and 3.5 GB sent again |

**Why the last were last.** No phase has a long tail: the last machine ends within 5 s of 90%. The last gateway to get a chunk had lost 21% of its cores to its host.
The leader is no bottleneck: a third of its 0.26 cores is the state machine's loop. In the gateways' profiles, system calls take 16% and the SDK's request signatures 10-13%.

### What the "before" runs showed

1. After a source's loss, [the inspection of its segments](inspection-after-a-loss.md) stopped all other sources.
2. After a destination gateway's loss, [the others read every key first, fell behind and collapsed](destination-backlog.md).
3. Four seconds of small objects [scaled the profile](overload.md#one-factor-for-a-common-shortfall) to 58%, with a third of the sources' cores idle afterwards. The plan then paced the large objects too, so the job never passed it by the
   10% that raise the scale. After a stall the scale was 10% and then 43%. A CPU-bound source now scales nothing, and a scale whose plan is met rises by 10%. The "after" run was never scaled.

The seventh question used three groups of 3 + 3 + 3 such gateways, each with its own seed and order of the builds. A gateway of West died after 35 s and a source after 60 s, and each run was stopped at 100 s.
The figures are Gbps from 40 s on, for seeds 5721, 5722 and 5723. Each build adds one change to the one above.

| Build | Gbps | Against its parent |
|---|---|---|
| None of them | 0.35, 0.40, 0.32 | |
| An inspection yields its turn | 0.52, 0.49, 0.45 | 1.49, 1.23, 1.41 |
| A destination bounds its writes | 0.39, 0.39, 0.72 | 0.75, 0.80, 1.60 |
| Reads follow the wasted writes | 0.55, 0.83, 0.84 | 1.41, 2.13, 1.17 |
| The two rules for the scale | 1.00, 0.63, 0.47 | 1.82, 0.76, 0.56 |

Only the first and the third gain on every seed. **The second and the fourth were slower on two seeds of three,** so these runs show no gain for them, and cannot exclude a loss. They stay for the memory bound and for the stuck scale
that the full runs showed. All four together gain 2.9, 1.6 and 1.5 times. `bench/fullsize --final-check` gives identical results with and without them, for seeds 67301-67303.

A first attempt at this comparison was void, because of [bug 711](bug-711-requests-outside-the-memory-limit.md). The second had unused links in its profile, which gave it the full runs' buffers.

### What stands in the way

The job takes 2.04 times its limit. Of the 558 s above it:

- **358 s in the copy,** at 4.3 Gbps. A source sends its segments in order, so it waits for its CPU during small objects and for its link during large ones, 45% of the time each, while 37% of its cores are idle.
  Sending both kinds at once would need a backlog for each. That was not built: at the true sizes small objects fill the link too, and a bucket's request limit already [paces them beside the large ones](dispatch-order.md).
  The leader also replaced 20 gateways as stragglers, in a pool that could only return the same machines. Dips to 1-2 Gbps coincided with several of those. Their share of the loss was not measured.
- **126 s in the finish,** which was not traced. The run made about 450,000 more listing requests than one that stopped before its finish, where 180,000 pages hold both destinations.
- **66 s before the first chunk,** and 8 s for the last receipts. In the first "before" run, the listing had 1.3 M keys after 10 s, 71 M after 35 s, and the rest after 58 s.

The last two do not grow with the bytes. They would be 2% of the main job's 2.8 h. No run has had its 80 Gbps.

## The other hard cases

| Case | Tables from before and after |
|---|---|
| The scaled job between buckets | [Bytes in flight](buckets-in-flight.md) |
| About 140 gateways through three faults, and 1.5 PB | [A large fleet's faults](large-fleet-faults.md) |
| 24 partners with uneven subsets | [Partners at their own rates](partners-at-their-own-rates.md) |
| 252 separate machines | [A large fleet](large-fleet.md) |
| Small files and tiny objects | [Costs per object](per-object-costs.md) |
| 15 PB, and 2 PB to 24 partners | [The second target](second-target-in-the-simulator.md) |

The first target, on f39895f7 and after those changes (ed52b6b4), side by side on new seeds. Each run was done and verified within its cap.

| | Before | After |
|---|---|---|
| `bench/mainjob` in directories, seeds 961-963: seconds | 191.1, 190.4, 190.9 | 191.5, 191.0, 191.2 |
| Invoice, $ | 1.3281, 1.3299, 1.3277 | 1.3270, 1.3261, 1.3265 |
| `bench/fullsize --final-check`, seeds 63001-63012: median, worst | 96.2%, 94.1% | 96.5%, 94.2% |

## The scaled job between buckets

This section is the first look at it. [The trace](buckets-in-flight.md) found another cause.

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
