# Line rate: each goal, and what remains

## Problem

One gateway was to fill its VM for any object size, store latency and error rate. Each goal had been measured when its change landed, some of them once. This entry times them all
on the finished code.

## Method

`bench/datapath` ran on eight vCPUs of an AMD EPYC guest: two for each gateway or for rclone 1.73, and four for the store, which checked every copy. The guest's other 24 had a load of
130 to 400, and one build's CPU time varied by 20% between runs. Unless stated, the builds alternated, and the figures of one round have the same position in each cell.

## Results

| Case | Goal | `b480bf6a` | Now | Outcome |
|---|---|---|---|---|
| 4 MB objects at 200 ms and 87 MB/s a request, Gbps | 90% of the rate with instant stores | 4.06, 4.05, 4.05 | 8.57, 8.43, 7.79. Alternating with instant stores: 7.76, 8.15, 5.57 against 9.55, 9.59, 10.04 | **Missed on two cores: 81, 85, 55%.** It was [102, 91, 99%](rate-times-delay.md#results) on 12 unpinned cores |
| One object of 300 GB, at 50 ms and 87 MB/s | 95% of 10 Gbps | 5.2, not run again | 12.2 from submit to done, once, on eight unpinned cores; 3.4 GiB | Met. Loopback does not limit the rate to the profile's |
| 10% of requests get 503; the first row's jobs, Gbps | 90% of the rate | [2-3%](bucket-throttle-baseline.md#a-real-job), not run again | 7.82, 7.17, 6.46 against 7.76, 8.15, 5.57 | 101, 88, 116%, so met in two of three. The jobs took 15, 11 and 5 s more |
| 2% of requests to both ends stall for 10 s | 15 s more | 134, 147, 163 s more | 17, 19, 19, 20, 21, 25 s more; 37-44 s on overloaded cores | **Missed.** It is [2-8 s](hedged-requests.md) if only the destination stalls |
| Uneven key ranges, in virtual time | 90% of the busiest one's limit | Under half | 100-101% in four layouts, once each, with 5-12% throttled | Met |
| One object at 50 ms; at 200 ms | 2 s; 8 s | 5.8-6.7; 20.7-21.2 | 3.5-3.6; 13.2 | **Missed**; see [the request sequence](request-sequence.md) |
| CPU µs per 4 KiB object, whole job: source | Half | 232, 259, 257 | 139, 148, 131 | **Missed: 0.60, 0.57, 0.51** |
| Destination | Half | 288, 291, 271 | 152, 153, 152 | **Missed: 0.53, 0.53, 0.56**; 0.49-0.53 when steady |
| CPU-s/GB of 2 GB objects, steady: source | 0.85 times | 1.85, 1.71, 1.54 | 1.59, 1.61, 1.66 | **Missed: 0.86, 0.94, 1.08** |
| S3 destination | 0.95 times | 1.67, 1.59, 1.42 | 1.41, 1.40, 1.42 | 0.84, 0.88, 1.00, so met in two of three |
| Cloud Storage destination | 0.65 times | 2.19, 2.12, 2.31 | 1.52, 1.45, 1.76 | **Missed: 0.69, 0.68, 0.76** |
| Azure destination | 0.55 times | 3.28, 3.36, 3.21 | 1.80, 1.97, 1.82 | **Missed: 0.55, 0.59, 0.57** |
| Durable 4 KiB files between directories on a shared ext4 disk, thousands a second | 36b45491's 32, 33, 31 | Not in these rounds | 19, 27, 31 | **Missed: 0.58, 0.83, 1.01.** The disk's roofline was 34-36 |
| The same on tmpfs | 36b45491's 72, 67, 73 | 54, 54, 52 | 52, 46, 58 | **Missed: 0.72, 0.68, 0.79** |
| Billed writes for 20 GB in 2 GB objects | 1.3 times rclone's 620 | 1,717, 1,679, 1,681 | 722, 721, 733 | Met: 1.16-1.18 |
| 2 GB objects, Gbps | Twice rclone's 5.04, 5.10, 5.02 | 7.86, 8.79, 9.70 | 9.68, 9.61, 9.28 | **Missed: 1.92, 1.88, 1.85** |
| 4 MB objects, Gbps | rclone's 10.76, 7.91, 10.05 | 8.35, 8.40, 8.68 | 8.34, 10.06, 9.64 | 0.78, 1.27, 0.96, so met in one of three |
| 4 KiB objects a second | Twice rclone's 2,573, 2,447, 2,986 | 7,000-7,600 in other rounds | 9,749, 14,880, 12,709 | Met: 3.8, 6.1, 4.3 |

A test suite may have shared the eight vCPUs during the last round of the first and third rows, and during the rounds on ext4.
The jobs with stalls had 6,000 objects of 15 kB at 100 ms, and ran side by side. Without stalls they took 34 s, and 59-65 s on the overloaded cores, where `b480bf6a` took 77 s.

## Why the goals are missed

| Share of the profile, 2 GB objects | Source | S3 destination |
|---|---|---|
| AES-GCM, for TLS and for the chunk | 34% | 41% |
| System calls, nearly all on sockets | 27% | 35% |
| BLAKE3 | 14% | 11% |
| CRCs and copies | 7% | 3% |
| First touch of memory, once per process | 9% | 4% |

**CPU time per GB, and large objects against rclone.** The roofline of 0.92 and 0.87 CPU-s/GB assumes AES-GCM with VAES, at 0.06 per pass. Go's takes 0.28, and
[no well-kept library is faster](bucket-cpu.md#what-stands-in-the-way). With it the roofline is 1.36 and 1.31, and the gateways are at 1.18 and 1.08 times that. The source's goal and twice
rclone's rate both need about 1.5. A Cloud Storage destination is within 8% of an S3 destination in two runs; its goal is 1.43. An Azure destination decrypts each part a second time, for 0.28,
because its CRC64 is a header. About 7% of a destination's profile is the pacing timers of BBR, which is this kernel's default and was left as it is.

**4 MB objects.** rclone decrypts and encrypts each byte once, for 1.5-2.0 CPU-s/GB. Each gateway does the same for 1.5-1.9, which includes BLAKE3 (12%) and reading the object again from memory (5-10%).
At 200 ms the gateways use only 1.1-1.7 of their two cores, so a window binds for a part of these 13 s of transfer. Its ramp and its probes are the suspects; that was not traced.

**Small objects.** The destination's profile is flat. `net/http`'s three goroutines per request take 41% with their TLS and system calls, the SDK's signer 11%, the provenance and attributes 6%, TLS handshakes 4%, and stack
growth 3%. The source has the same items, and also lists the keys and writes the sender's record. The 3 to 10 points that are missing need an own HTTP client or signer.

**Stalls.** A data write is not hedged, so each stall on the job's critical path costs the 4 s of its timeout, and each process waits out its first. The last chunks arrived over 5 to 7 s.

**Directories.** A tmpfs source is [read once more for its CRC](tmpfs-sources.md), which is 11% of the CPU time. On ext4, one pair of profiles had 28,500 against 34,900 files/s, and 27,500 samples against 20,200:

| Added since 36b45491 | Samples |
|---|---|
| The writer's mark | 720 |
| The lookup of the staging directory, by which a fence stops a batch | 620 |
| The mount check of each open | 600 |
| ACLs, and the listing of the final check | 520 |
| The lease that detects a writable mapping | 410 |
| The sender's record | 390 |
| The same calls that create a file, slower in the kernel | About 2,300 |

Each of the first six is a fix or a feature, so none was removed. The disk was shared with other work: three earlier rounds on it gave 12,800, 7,800 and 3,400 files/s against 2,400, 9,900 and 33,200, which says nothing.

## Changes

| Change | Effect by itself |
|---|---|
| TLS records are written without notifying Go's scheduler, as the overlay's fragments are | Destination, with both builds on the same cores at once: 1.43 and 1.39 CPU-s/GB against 1.52 and 1.50. Source: none |
| [A few errors among a job's first requests keep the limit](bucket-throttle-baseline.md#errors-among-the-first-requests) | One job in five no longer takes 14-32 s more |
| Not kept: no more concurrent requests than would use 95% of the cores ([patch](line-rate-cpu-limit.patch), with 90% and no decrease) | See below |
| Not kept: `GOGC` of 100 instead of 400 | A third of the memory for small objects, but the collector rose from 2% to 6% of the profile |

A gateway without CPU time opens 3,000 to 6,000 connections, because its own queue raises the lowest latency that the limit follows. A fixed limit of 256 saved at most a tenth of the CPU time.
The limit from the CPU time gave 131, 122 and 131 µs at the destination against 159, 131 and 164. With a decrease it gave 145 and 148 against 136 and 119, and one run of each form still opened over 6,000
connections, probably because a process on this host rarely gets 95% of its cores. No gain was shown.

Three faults of the benchmark were found. It omitted the first 8 MiB of each of `b480bf6a`'s Cloud Storage parts, which overstated that build's CPU time per GB. It made an Azure destination
use MD5. And the steady state of a short job understates the source, which runs up to 65,000 objects ahead.

## Other sizes, and quotes

2.5 GB at 70 ms and 60 MB/s a request, between VMs of 1 Gbps, once each. A cell is the job's time over its quote.

| Objects | S3 | Cloud Storage | Azure | Billed writes per object, on S3 |
|---|---|---|---|---|
| 90 kB | 0.94 | 0.95 | 0.90 | 1.03 |
| 700 kB | 1.01 | 1.01 | 0.91 | 1.2 |
| 20 MB | 1.05 | 1.05 | 0.96 | 20 |
| 150 MB | 1.02 | 1.02 | 1.01 | 55 |

These runs exceeded the profile's rate by about half, which hides their fixed time. Directories were not timed at these sizes.

**The worst gap is an object of a few parts, and it is open.** Between VMs of 8 Gbps, 500 objects of 20 MB took 22.0 s against a quote of 14.6 s, with 13 billed writes and 13 reads each, or $3 per TB.
Each has three parts, their records, an upload record and two listings. One write would do for objects of up to a few parts, but the boundary is part of a job's layout.

## The simulator

| Limit that remains | In the simulator |
|---|---|
| 1.6 CPU-s/GB and 0.15 ms per object | Not modelled. 10 Gbps and 4,500 objects/s need under three of the 16 to 32 vCPUs of a default VM |
| 7,000 objects/s per core | With `--store-limits`, a VM is planned for 4,500 requests/s |
| Memory, from 350 ms of store latency | Not modelled, because its stores have no latency. `test/linerate` has it |

## Listing

A dry run of 5 M S3 keys took 8.3, 7.4 and 7.4 CPU-s per million at one source gateway, against 12.2, 11.9 and 11.9 for `b480bf6a` at the same time on overloaded cores. **The goal of 7 is missed.**
It was not profiled again; see [the cost of a listing](listing-cost.md#cpu-time).
