# Shaping links in the emulator

## Problem

A block passes up to five limits: connection, link per VM, VM egress, link capacity and VM ingress. An
optimal plan saturates several at once, so time that the shaper wastes looks like a slow data path.
Heartbeats share those limits with thousands of bulk connections.

Figures are from `BenchmarkShapedLink`, one run each, on a 32-core AMD EPYC guest with a load average
of 17 to 190. CPU time includes process start and connection set-up.

## Combining limits

Reserving all limits for the same instant leaves a shared limit idle while a block waits for a slower one,
and a central allocator on a tick reads every connection on every tick. Neither was built. Blocks pass the
shared limits in sequence, and each limit may make up 25 ms of idle time, so one that is not the bottleneck
adds no delay. In virtual time, eleven combinations of limits and faults are within 0.5% of the expected
rates. Over sockets, 0.998 to 1.000 of the rate arrived, from 0.05 to 20 Gbps.

## Fair queueing

The first version was self-clocked: virtual time was the tag of the last admitted block. Saturating
connections end up with equal tags, so once one is admitted a small message sorts behind all the others.
A virtual-time test measured 1.79 s for 500 bytes behind 200 connections. Virtual time now advances by each
block's duration divided by the number of waiters, as in processor sharing.

| 0.5 Gbps, 2,000 connections | Median delay | Maximum delay |
|---|---|---|
| Self-clocked | 197 ms | 2,790 ms |
| Processor sharing | 1.0 ms | 6.5 ms |

No priority class was needed after that.

## Block size

A block was 20 ms of the slowest limit. At `--scale 0.005` that is the connection's rate, which gave 4 kB
blocks and 105,000 ACKs for 445 MB, all charged by the receivers' meters. The benchmark missed it because
its connections are fast. A block is now 20 ms of the slowest shared limit, and at most 200 ms of the
connection's rate, which runs concurrently with the shared limits because it delays nobody else.

A 318 MB job's spend fell from 4.6-5.1% to 2.4-3.0% above its invoice. Its times were 9.4, 13.5 and 9.3 s
before, and 31.1, 9.4 and 13.3 s after. In the 31 s run the gateways had written all the data by the sixth
second; the cause of the tail was not found. Nine later runs took 8.9 to 12.3 s.

## CPU

| Gbps | Connections | CPU-s/GB, first version | Now |
|---|---|---|---|
| 0.05 | 16 | 16.4 | 13.7 |
| 0.5 | 16 | 4.2 | 2.5 |
| 0.5 | 2,000 | 10.8 | 7.3 |
| 5 | 16 | 1.8 | 1.5 |
| 5 | 2,000 | 2.4 | 2.1 |
| 20 | 64 | 1.3 | 1.3 |

The columns ran under different load and do not show a gain. Copying was expected to dominate, but at
0.5 Gbps `perf` put 8% of the samples in the kernel's two copy functions and 26% in `finish_task_switch`:
at low rates the cost is waking threads. `GOMAXPROCS=2` saved 13-28%, and is not set because it would bound
the total rate.

## Lag

The clock sleeps 20 ms, yields once to pass through the run queue, and counts lateness beyond 5 ms. With
the benchmark and the emulator confined to the same two cores, over about 7 s:

| Gbps | Connections | Delivered / configured | Lag |
|---|---|---|---|
| 0.05 | 16 | 0.999 | 0 |
| 0.5 | 16 | 1.000 | 0 |
| 5 | 16 | 1.001 | 0.02 s |
| 0.5 | 2,000 | 1.196 | 1.31 s |
| 20 | 64 | 0.411 | 3.20 s |
| 5 | 2,000 | 0.710 | 6.42 s |

A limit of 2% separates these. It errs towards invalid: on 32 cores, the runs with 2,000 connections
lagged 0.15 to 0.55 s and still delivered their rate.

## Invoice

Each VM has a small memory-mapped file. Its lifetime is added as it passes and is clamped to the lease, so
a killed emulator needs no recovery step. Gateways add store usage to the same file, and share store limits
by compare-and-swap on another, which avoids a call per request.

The first reader priced all records with the current profile, which repriced old jobs after a restart with
another profile. Records now sit beside a copy of the profile that they ran on.
