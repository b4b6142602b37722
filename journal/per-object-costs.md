# Two regressions in the cost of a small object

## Problem

Small files between directories ran at [0.58-1.01 of 36b45491's rate](line-rate.md), and 24 million tiny objects took 1.3 times b480bf6a's CPU time.
The fixes between 6294ea30 and f39895f7 had never been timed. The goal was to undo both with every check kept.

**Both are reduced, and neither is fully undone.** The benchmark's files on ext4, and a deep tree, reach the old rate in two rounds of three. Three other trees and tmpfs do not.
Tiny objects take a fifth less time than with b480bf6a, but more CPU time.

## Method

Builds alternated on an idle 32-vCPU AMD EPYC VM of a shared host, with ext4 without a journal and with `discard`. One build's CPU time still varied by up to 30% between rounds, so the
figures of one round have the same position in each cell. "After" is 956615db, which also has other work. Profiles are from `perf record -g`.

- Tiny objects: `TMPDIR=/dev/shm go run ./bench/scale -objects 24000000 objects`, which checks every arrival.
- Files: `taskset -c 0-7 go run ./bench/unshaped -scenario small -small-objects 130000`, which compares every byte, with each build first in one round. Old builds need a wrapper that ignores `work-store init`.
- Other trees: one `cp` of 100,000 files between two pool hosts on eight cores. Each job ended `done` after its own checks; these copies were not compared again. "Plain" has 500 files of 4 KiB per directory, "flat" has one directory,
  "deep" has 12 levels and four log-normal files per directory, and "long" has keys of 950 bytes.

## Before and after

| Case | Old release | Before (f39895f7) | After | After, against the old release |
|---|---|---|---|---|
| Files on ext4, thousands a second. The disk's limit is 50, 52, 51 | 41.3, 39.7, 32.0 | 33.3, 35.6, 36.8 | 38.7, 41.0, 38.1 | 0.94, 1.03, 1.19 of the rate |
| The same on tmpfs. The limit is 190-212 | 79.7, 72.7, 74.8 | 44.9, 50.4, 54.4 | 61.6, 48.4, 60.4 | **0.77, 0.67, 0.81** |
| Deep, s | 4.81, 4.60, 4.59 | 9.51, 7.37, 8.38 | 4.65, 4.34, 5.66 | 1.03, 1.06, **0.81** |
| Flat, s | 3.25, 3.38, 3.00 | 4.34, 4.95, 3.87 | 3.81, 4.90, 3.28 | **0.85, 0.69, 0.91** |
| Long, s | 2.80, 3.19, 2.62 | 4.08, 3.51, 4.04 | 4.15, 3.53, 3.10 | **0.67, 0.90, 0.85** |
| Plain, s | 2.82, 2.64, 2.57, 2.71, 2.55, 2.10 | | 3.22, 2.67, 2.73, 2.91, 2.63, 2.51 | **0.84-0.99** |
| 24 M objects: the gateways' CPU-s | 536, 499, 579 | 677, 683, 679, in other rounds | 602, 562, 676 | **1.12, 1.13, 1.17** times the CPU time |
| The same, s | 38.5, 34.8, 46.2 | 34.1, 34.5, 31.9 | 31.0, 26.6, 34.0 | 0.74-0.81 of the time |

The third pair of 24 M ran on another VM, whose host was busy. One more run of the new build was ended by the timeout of the script around it, which a warm-up had mostly used; it has no figure.

The fixes since 6294ea30 show no cost beyond the noise. It took 752, 713 and 631 CPU-s for 24 M objects. Before, 12 M took 404 and 430 CPU-s against its 359 and 392, but ran first in each round.
On ext4, f39895f7 had 1.08 and 0.90 of its rate.

A job of three files takes 0.18, 0.20, 0.20, 0.23, 0.29 and 0.28 s, against 0.23, 0.19, 0.19, 0.21, 0.26 and 0.23 s for 6294ea30. The medians are equal, but five pairs are 0.01-0.05 s slower.
Ten more runs of each, on tmpfs and four loaded cores, with a later commit, took 0.13-0.19 s against 0.13-0.20 s.

## Where the time went

**Tiny objects.** The profile is flat: no function has 4%. Of 17,035 gateway samples, against b480bf6a's 12,945:

| Item | Before | b480bf6a | With the first two changes |
|---|---|---|---|
| Compressing record files. The sender's record adds two to each segment | 1,319 | 779 | 1,215 |
| The rest of the sender's record | 560 | 0 | 370 |
| Garbage collection | 734 | 383 | 659 |
| Decoding receipts | 592 | 708 | 361 |
| BLAKE3 of the content | 1,055 | 1,086 | 952 |
| All | 17,035 | 12,945 | 14,777 |

These are single runs of 2.5 M objects on four loaded cores. A source allocated 2.7 kB for each object and a destination 1.5 kB, mostly in slices that lived for one call. Page faults and allocation were 16% of the samples.

**Files.** System calls are 70% of the CPU time, and creating, linking and unlinking alone 30%. In the deep tree, each change of directory opened and checked all ancestors again, with six calls each,
in the listing, the publication and the final check. Three timelines of the plain job, after the first changes and with the long staged names below, in seconds:

| Phase | 36b45491 | New | Why |
|---|---|---|---|
| First read | 0.14-0.19 | 0.21-0.23 | The listing reads each file's ACL |
| Last publication | 1.82-2.14 | 2.03-2.09 | The eight cores are 80-95% busy, except while all batches wait for a `syncfs` |
| From then to the final task | 0.02-0.05 | 0.04-0.25 | Each batch removed its staging directory before it replied |
| The final task | 0.02-0.07 | 0.10-0.13 | The final check lists the copy |

## Changes

| Change | Effect by itself |
|---|---|
| Record files reuse their buffers, read short fields inline, and are not copied after decompression | CPU-s of 4 M objects between two gateways: 45.1, 60.2, 58.4 against 48.9, 56.7, 65.5 |
| Gateways reuse the slices of changes, receipts and packs, and allocate and lock less for each object | 40.5, 47.6, 50.5 against the row above |
| Messages are signed and opened in pooled memory; a chunk's objects are not copied for admission | With all later commits, 41.5, 46.6, 49.0: no gain shown |
| A file is opened by its absolute path and checked for the root's mount. A traversal resumes at the deepest directory that its batch has checked | Not timed alone. It is the only change that depends on depth: deep trees are 1.5-2.0 times as fast, and the benchmark's 1.04-1.16 times |
| Surplus staging directories are removed in the background | With long staged names: 3.24, 3.10, 3.18, 2.72, 2.84, 2.72 s against 3.55, 3.17, 3.24, 2.94, 2.83, 2.87 s |
| No lease on a tmpfs file, whose pages cannot be cleaned | It was 5% of one profile |
| A writer's mark does not clean a valid key | The mark was 5% of the long tree's profile; not profiled again |
| Two patterns are compiled on first use | They took 5 ms and 2.8 MB at each process's start |
| Between buckets, a provenance is formatted without `fmt`, and each `Date` is parsed once | 291 samples against 446, of 14,000 |

A resumed traversal visits its first directory again. Another writer may have just created it and not yet set its mode, whereas each directory above it got its mode before it got a child.
Keeping the ancestors' descriptors would be cheaper, but would publish into a tree that a recipient has moved away. Known mount points, links and folded names still take the full traversal.

## Not kept

| Option | Result |
|---|---|
| Staged names of 55 bytes, so that ext4 scans 64 entries of a block instead of 340 | A creation fell from 24 to 18 µs at 40 bytes and to 16 at 88, and the job won four rounds by 0.04-0.27 s, and lost two on a busy host. In the next six it lost five, by up to 0.45 s, probably to the blocks that it syncs and discards |
| Names of 87 bytes | 2.69-3.02 s against 2.70-2.78 |
| A mutex for each directory around `linkat`, so that threads do not spin in the kernel | Flat: 10.2 s of system time instead of 14.4, but 4.96 s instead of 3.46. Once |
| Checksums outside the zstd frame; frames of 64 KiB; no entropy coding | With cold caches 177-185 ns per receipt against 208. The time is in matching the records' repeated fields |
| Growing a request's stack at its goroutine's start | Stack copies fell from 3.4% to 3.0% between buckets |

The first guess for tiny objects was a lock that 32 cores contend for. Mutexes are 1% of the profile. A profile on a fresh VM also blamed the writes of record files, at five times b480bf6a's samples;
that build ran first and probably paid for the first touch of the guest's memory.

## What stands in the way

- **Tiny objects.** The sender's record encodes and compresses each key twice more, which is about 6% of the profile, and the final check, which b480bf6a lacks, an estimated 3%. Halving the first needs a format in columns,
  or an intent that refers to its segment, which does not outlive the job. An uncompressed intent would save an estimated 1%, and write more bytes.
- **Files.** The ACL of the listing and the final check add about 0.15 s per 100,000 files to phases that overlap nothing. The lookup by which a fence stops a batch is 3% of the CPU time, the writer's mark 3%, and the lease of a recent file 1.5%.
  Long keys pay for two more record files. In one directory, the kernel serializes all links; why that case is further behind was not traced.
- **tmpfs.** The listing reads each file for [its CRC](tmpfs-sources.md), which was 11% of the profile with the lease, and there is no disk to hide the other costs.
- **Between buckets,** the SDK's signer is 13% of a destination's profile. [The request path keeps it](s3-request-templates.md).
