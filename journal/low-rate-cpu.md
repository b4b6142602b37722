# CPU cost of a slow local cluster

## Problem

`hopcopy demo` moves 400 MB through 30 gateways, and used about 150 CPU-seconds. At full rate, a source, a relay and
two destinations together use 9 CPU-s/GB (`BenchmarkTransfer` in `internal/gateway`, 16 MiB objects).

All runs shared a 32-vCPU AMD EPYC guest with other work (load average 26 to 260), so the times are only indicative.

## Profile

The first guesses were garbage collection and polling timers. In `perf record -e cpu-clock -g`, the gateways' collector
had about 1% of all samples, and their periodic loops about 2%. The cost is thread wake-ups: 2 million voluntary context
switches. The gateways' Go scheduler had 17% of the samples, their `sysmon` threads 8%, fsync 8%, and the emulator 26%.
Reading, hashing, compressing and sealing had 2%. At this rate a process goes idle after almost every event, so each
fragment, confirmation and acknowledgement wakes threads in two gateways and the emulator.

## Trials

| Change | CPU-s | Submit to done, s (plan 13.5) |
|---|---|---|
| None, 32 cores | 153 | 16.4 |
| `GOMAXPROCS=2` in every process | 139 | 18.3 |
| None, 2 cores | 126 | 68 |
| Later code with larger emulator blocks and no read buffer below TLS, 16 cores | 132 | 16.4 |
| The same, 2 cores | 81 | 41.6 |

Those are single runs, and the two later changes were not measured separately. Chunk sizes were compared alternately on
16 cores:

| Chunk | CPU-s | Submit to done, s |
|---|---|---|
| 20 ms of one VM's egress (64 KiB) | 104, 101, 131 | 21.8, 20.3, 15.8 |
| 80 ms (256 KiB) | 88, 80, 88 | 41.6, 16.6, 16.5 |

Larger chunks save 15-33% of the CPU time. They were not adopted: they would lengthen the tail of every scaled job, and
these runs are too noisy to measure by how much. The 41.6 s run coincided with a load average of 219 and was not
investigated further.

## Batching the wake-ups

One 600 MB job through 42 gateways at scale 0.01, on 16 cores and tmpfs, one run per row. The first five rows are cumulative.

| Change | CPU-s |
|---|---|
| None | 81.7 |
| `GOMAXPROCS=1` in gateways | 67.3 |
| `GOMAXPROCS=2` in the emulator | 64.6 |
| Timer slack of 1 ms | 57.3 |
| 256 KiB, then 512 KiB chunks instead of 128 KiB (0.2 and 1.1 s slower) | 51.3, 46.1 |
| `GOMAXPROCS=1` in gateways, and no sessions against a link's direction | 61.7 |
| That, with deliveries aligned to 8 ms, then 16 ms | 58.6, 54.4 |
| That at 16 ms, with the rate limits' timers aligned too | 52.5 |
| That, with a timer slack of 0.5 ms | 47.5 |

Aligning was expected to halve the cost, and saved 15%. What remains is spread over 13,000 socket writes per second in
the emulator and as many in the gateways.

Kept: forward sessions only, alignment, and a `GOMAXPROCS` that follows the load, because a fixed 1 would throttle
listing and compression. Rounding to the nearest 16 ms delivered some blocks before their delay, so times are rounded up
to 8 ms. Timer slack was dropped because it also delays the handover of a processor that is blocked in fsync.

On two cores the demo only went from 52.3 s to 46.2 s. Handshakes, heartbeats and socket polling grow with the number of
connections and not with the bytes. The demo now uses two VMs per region at four times the scale, and takes 19.1 s and
29 CPU-seconds. That avoids the cost and does not remove it.
