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
investigated further. The wake-up cost remains.
