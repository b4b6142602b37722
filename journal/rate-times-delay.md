# Windows from rate times delay

## Problem

4 MB objects on stores with 200 ms of latency moved at 3.9 Gbps, and rclone moved them at 17. A source loaded 32 chunks ahead, and a destination granted
64. A link had at most 128 connections, which carry 21 Gbps over 200 ms. The goal was that no count binds up to 100 Gbps and 30,000 objects/s.

## Method

`test/linerate` runs the real coordinator and gateways in virtual time, on real bytes. CPU time is free there, so whatever keeps a job below its VM's rate is a
window or a count. Unless stated, stores take 200 ms and 87 MB/s a request, and all round trips, to the coordinator too, take 200 ms.

## The counts were not the only limits

The guess was that lifting the counts would be enough. With only that change, a 10 Gbps VM ran slower than the counts allow.

| Build, 10 Gbps VMs | 4 MB objects, Gbps | The same with a round trip of 1 ms | 40 kB objects/s |
|---|---|---|---|
| Windows from rate times delay | 1.4 | 5.6 | 2,556 |
| Also a backlog that follows the delays, and larger buffers | 10.9 | 10.1 | 33,405 |

These runs had no limit on the interface, so routes could exceed the plan. The two changes of the last row were not timed apart.

- **The segment backlog** was 0.3 s of the rate. A request for a segment takes a round trip to the leader and a read of the work store, here 0.4 s. The trace showed
  one segment every 0.4 s, and the estimator then planned for the lower rate. The backlog now adds twice those two measured delays.
- **The buffer** held 1 s of the rate, of which a destination may decrypt a quarter. A commit is a fence check and a write, so it takes 0.45 s. A bucket now adds 2 s at a
  destination and 1 s at the source. That is the memory limit; a window takes only what it needs of it.
- **131,072 open entries** would bind at 30,000 objects/s once a segment lives for 4.4 s, by arithmetic. Only the memory bounds them now.
- Grants were suspected, because a balance covers 0.5 s. They grow after a stall, and did not bind in any steady state.

## One window for loads and commits

A window of twice the rate times the delay lets the rate double in each round. But a saturated CPU or disk delays each chunk in proportion to the window, so the measured
delay would grow the window up to the memory limit. Memory that is touched for the first time costs about as much CPU time as the transfer.

| Rule for the delay | Outcome |
|---|---|
| The fastest load | Rejected on paper. A mean of over twice the minimum, as with stalls or mixed sizes, makes the window bind |
| The minimum of the last seconds | Rejected on paper. Under steady saturation, the window doubles at each expiry |
| No growth while the CPU is saturated | Rejected on paper. It misses a saturated disk or server |
| The mean of a round. A much longer one starts a probe with 0.4 times the window | Chosen: `pacing.Window` |

A stage of 1,000 chunks/s with a mean latency of 200 ms tested the probe, for ten minutes each. The product of rate and delay is 200 chunks. Each cell has the share of the capacity, and
the mean chunks in the stage.

| Probe | Constant latency | Exponential | 100 ms, and 1% take 10 s |
|---|---|---|---|
| Counts only the chunks that it has admitted | 99%, 391 | 17%, 38 | 66%, 152 |
| Drains for one round, counts all chunks of the next; averaged rounds | 99%, 392 | 100%, 1,019 | 89%, 926 |
| Also bounds its result | 99%, 392 | 100%, 923 | 87%, 425 |
| **Also drains for two rounds** | 99%, 388 | 99%, 435 | 91%, 432 |

The first version saw only the fastest chunks, because they finish first, and each probe then shrank the window. The second saw the slow chunks of the old queue, and each probe enlarged it.

The source first took its rate from the loads that had finished. Those finish in bursts, and the window overshot to 4,797 chunks where 800 were needed. It now takes the rate at which chunks get
a route, and peaks at 1,601.

The old counts remain as lower bounds, so a slow VM keeps the queues that it had. Its window exceeds them only if its own rate times its store's delay does.
No real VM of 250 Mbit/s and one core was timed for this.

## Connections

A connection index has 16 bits, and a session up to 2,048 connections. A link has at most 128 connections, or 1.25 times what its rate needs.

## Results

`bench/datapath` copied 4 MB objects between S3 buckets on 12 vCPUs of a busy AMD EPYC host, which the store shared. Each column is one round of alternating runs.

| Steady Gbps | | | |
|---|---|---|---|
| Instant stores | 11.37 | 11.14 | 11.66 |
| Stores at 200 ms and 87 MB/s a request | 11.60 | 10.10 | 11.51 |
| The same with `b480bf6a` | 3.86 | 3.83 | 3.86 |

| In virtual time, one run unless stated | Steady rate |
|---|---|
| 25 Gbps VMs, 4 MB objects | 24.9 Gbps |
| 10 Gbps VMs, 500,000 objects of 4 KiB | 41,351 objects/s |
| 10 Gbps VMs, 240,000 objects of 40 kB, which is 8 s of the rate | 8.7 Gbps |
| 200 Mbit/s VMs, 400 ms, and connections that each carry 1/250 of the rate | 94-100% in 21 runs. This is a test |
| 2 Gbps VMs without a limit on the interface: objects of 0.4, 12, 40 and 300 MB | 148%, 94%, 95% and 114% |

The two dips were parts, which a destination charged in full against its memory for decrypted chunks. It now charges only what it decrypts; they were not timed again.

**The whole cluster was not shown at 100 Gbps.** That run holds real bytes, and was stopped at 55 GB of memory. At that rate, tests simulate the load window and the credit pool apart,
for up to 800 loads at once and commits of 6 s.

Parts later began to travel in pieces, which return their credit on arrival. A third `pacing.Window` therefore bounds the complete parts at a destination. Without it, a store
that was slower than its plan let them fill the cache, and both ends held over 2 GB. Its gain was not measured.

## What still binds

- The memory limit, from about 350 ms of store latency. At 500 ms, 3 MB objects reached 73% of a 2 Gbps VM. A gateway also uses at most half of its machine's memory.
- Each gateway's CPU, which the simulator does not model either. See [CPU time per GB](bucket-cpu.md).
- Half of a commit is the fence check, which must follow the choice of the precondition.
- A directory on a network file system has 256 readers, because each is a thread: 25,600 objects/s at 10 ms.
- After a large fall of the latency, a saturated stage keeps too large a window for minutes, because each probe removes a fifth.
- `selectWriter` scans all connections of a session for each fragment. Its CPU time at 750 connections was not measured.
