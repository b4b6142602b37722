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

## Large fleets on eight cores

The main job's seed 35 (59 gateways) keeps about seven cores busy, and misses its plan whenever the VM is slow. A 10 s job with 49 gateways
made 185,000 socket writes in the emulator, of which 74,000 had under 200 bytes. Among the small messages were 12,600 heartbeats and
12,300 release queries and notices. Those were left alone, because they set fault detection and retention times.

Each cell is the seconds above a 25 s plan, then the machine's CPU-seconds. The variants alternated twice on each 8-core VM.

| Variant | Seed 35 | Seed 35, another VM | Seed 3 |
|---|---|---|---|
| None | 5.0, 4.0; 180, 165 | 3.9, 4.2; 175, 189 | 2.9, 2.9; 158, 158 |
| 256 instead of 128 KiB chunks | 5.4, 5.2; 142, 151 | 5.2, 5.3; 152, 165 | 3.3, 3.3; 146, 140 |
| `SCHED_BATCH` | 3.5, 3.6; 142, 141 | 3.4, 3.4; 149, 150 | 3.0, 2.8; 154, 149 |
| That, with a timer slack of 0.5 ms | 3.5, 3.5; 123, 129 | 3.2, 3.9; 142, 140 | 2.9, 2.9; 143, 136 |

On a third VM, seed 35 lost 15 to 21 s with every variant. The trials ran all processes as batch threads. The emulator now sets that
policy for itself and its gateways. Timer slack was dropped again, because it gained no time. Raw socket calls and a higher `GOGC` in
the emulator were kept for what its profile showed, but their gain was within the noise: 6 of 8 pairs of runs used less CPU time, by 3 to 8%.

## A real tree on a disk

The guess was that the emulator's memory-mapped invoice stalls behind the destinations' syncs. It was wrong. In 1,503 samples of
the emulator's threads, 8 found one blocked in a page fault, during a job that lagged by 7 s. The cause is CPU time:

| The Go installation and a 2 GiB file, 42 gateways | First VM: % of plan; lag, s; CPU-s | Second VM |
|---|---|---|
| Everything on the disk, two runs | 85.9, 86.8; 6.0, 6.9; 196, 210 | 95.3, 95.0; 1.3, 1.7; 172, 164 |
| The invoice and the other cluster state on tmpfs | 89.1; 5.3; 197 | 96.2; 2.4; 171 |
| The copies on tmpfs too | 94.7; under 0.5; 150 | 97.5; under 0.5; 112 |
| The same, as the VM's first job | 85.0; 1.7; 193 | 93.7; 0.8; 159 |

With 16 gateways, the disk cost 0.2 s of 22.4 s and the emulator did not lag. 256 KiB chunks took this job from 94.1 and 87.4% to 97.3 and
90.8%, but they lengthen the tail of the main job, as above. Over nine alternating pairs on three VMs, the release had a median of 86.6% and the
new code 91.1%, so the job still misses 95% on eight cores.
