# Large objects without shaping

## Problem

The target is twice the rate of rclone over loopback at half its CPU time: about 70 Gbps at 3 CPU-s/GB. **It is missed.**
Two BLAKE3, two AES-256-GCM and two CRC passes cost 1.0 CPU-s/GB at [their rates in cache](hop-encryption.md). rsync,
which does little but copy, needs 2.5. So about 3.5 is the estimated roofline of this design on tmpfs, before the read-back.

Figures are from `TMPDIR=/dev/shm go run ./bench/unshaped` on an idle 32-core AMD EPYC VM. A run marked * was the first
on tmpfs in a new VM, and probably paid for the first use of the guest's memory.

| Gateways per side | Change | Gbps | CPU-s/GB |
|---|---|---|---|
| 8 of 10 Gbps | None | 10.2*, 19.4, 19.9 | 15.4*, 8.1, 7.8 |
| 8 of 10 Gbps | Huge pages for buffers | 18.3, 19.6, 19.6 | 7.9, 8.1, 8.1 |
| 1 of 80 Gbps | Huge pages for buffers | 13.4, 13.9, 13.8 | 6.7, 6.6, 6.6 |
| 1 of 80 Gbps, another VM | Also one writer per upload, and larger fragments | 10.6*, 18.5, 17.6 | 11.3*, 6.8, 7.2 |

- Huge pages removed 31-65% of the page faults, and gained nothing here. They remain because the relay was measured only with them.
- Threads that waited for one inode lock held all I/O slots. A lock per upload raised the rate by about 30%, together
  with the larger fragments; the two were not measured apart. The guess that spinning on that lock explained the CPU time was wrong.
- The same job needs 5.2 CPU-s/GB on four cores, where `pread` is 18% of the profile, `pwrite` 17%, AES-GCM 13%, BLAKE3
  11% and page faults 9%. The rise on 32 cores is unexplained. The queues hold far more than the CPU caches, so memory
  bandwidth is a candidate.

## On a disk

Before these changes, 8 GB to ext4 took 11.3, 9.1 and 8.2 s. rclone returned after 2.0-2.2 s, and its data was durable
after 4.8, 6.9 and 5.8 s, so a durable copy cannot double its rate on that device. Parts now start their writeback
with `sync_file_range`, whose gain has not been measured.

`O_DIRECT` was not built. On the shared machine, eight `dd` processes wrote 1.04 GB/s with it and 0.91 without, and read
1.24 GB/s (one run each). The read-back would then come from the device, which loses more than the write gains.

## Where the CPU time goes

The times above include up to 2 s in which a coordinator that has just started waits for its hosts. The benchmark now
starts its clock after that, as it does for the peers' servers. That accounts for most of the rise from 18 to about 30 Gbps.

A profile of 8 GB on tmpfs, on 8 cores with AVX-512, in CPU-s/GB:

| | File I/O | Socket | AES-GCM | BLAKE3 | CRC | Page faults | Other |
|---|---|---|---|---|---|---|---|
| Source | 0.58 | 0.37 | 0.38 | 0.41 | 0.09 | 0.27 | 0.32 |
| Destination | 0.90 write, 0.52 read-back | 0.24 | 0.38 | 0.20 | 0.06 | 0.58 | 0.36 |

Half of rclone's CPU time is 2.95. The system calls and the cryptography alone exceed that.

| Change | Effect by itself |
|---|---|
| Byte bounds on the jitter and hold parts of a credit window | Page faults fell from 0.85 to 0.07 with a 64 MiB jitter bound. With the final 128 MiB, CPU time fell by 8-11% in four pairs on 8 cores. On 32 cores the hold bound saves 0-3% |
| Interleaving up to 16 objects, one per 4 Gbps of the plan | None on 8 cores. On 32 cores 0.92, 1.12 and 1.05 times the rate, for 5-9% more CPU time |
| Loading each 256 KiB into the cache before hashing it | BLAKE3 from 0.32 to 0.26 in a microbenchmark. No effect on 32 cores without AVX-512 |
| Dropping verified parts from the page cache | On ext4 and 8 cores, 1.53 and 1.70 times the rate at 0.68 and 0.64 of the CPU time. This VM pays about 4 CPU-s for each GB of memory that it has not used recently, so other machines may gain less |

On 32 cores, eight rsyncs also stop at 32-37 Gbps, and every step of hopcopy costs more than on 8. Memory bandwidth and
shared processor cores are the likely causes; no hardware counter was available.

## Tried and not adopted

| Option | Result |
|---|---|
| AES-CTR, with the content authenticated only by its BLAKE3 digest | 0.24 instead of 0.37 CPU-s/GB on each side in a microbenchmark. A relay's alteration would be found only at completion |
| Read-back through a memory mapping | On tmpfs a first read moves each page to the active list under a lock: 1.46 against 0.53 CPU-s/GB on 14 threads. A whole copy gained 5-18%. On ext4 both cost 0.3, and a page fault on a slow disk would block a Go processor |
| Writing through a mapping; `fallocate` first | 1.69 and 0.90 CPU-s/GB against 0.81 for `pwrite`, on tmpfs |
| Queues a quarter as deep; also 1 MiB chunks | 0.90-1.13 and 0.80-1.00 times the rate |

## Blocks that stay in the cache

Each step passed over a whole 4 MiB part before the next began. On 32 Zen 3 cores the two CRC passes then cost 0.37
CPU-s/GB, the source's `pread` 0.62, and merely loading the part for the hash 0.21.

A part is now read, hashed and sealed in blocks of 256 KiB, each with its own GCM tag. The destination opens one block and
writes it, so it needs no second buffer. Two parts of a file run at once, so that one decrypts while the other writes.
If a block is compressible, the earlier ones are decrypted again and the whole part is compressed. Reading the part again
would be a second billed request, and compressing each block alone would lower the ratio; neither was built.

| 16 GB on tmpfs, 32 Zen 3 cores, busy host, two rounds | Gbps | CPU-s/GB |
|---|---|---|
| Before | 8.2*, 25.4 | 8.9*, 5.9 |
| Blocks | 31.1, 31.9 | 4.7, 4.8 |
| Blocks and 32 I/O slots instead of 16 | 31.4, 34.8 | 5.1, 5.2 |
| That, with each part read back through its own mapping | 20.0, 20.2 | 4.4, 4.6 |
| That, with each source part mapped | 18.9, 21.9 | 4.7, 4.6 |
| That, with unauthenticated AES-256-CTR for the blocks | 31.2, 36.5 | 5.0, 4.9 |
| rclone | 29.1, 32.5 | 5.9, 5.9 |

The source's `pread` fell to 0.17. On 8 Zen 5 cores, blocks gained nothing (3.9 against 3.8), probably because a part
already stayed in the L3 cache. Each `munmap` interrupts the process's other threads, which may explain the mapped rows.

Blocks have a cost when one file dominates. With log-normal sizes on a busy host, the new code had 1.02, 0.80 and 0.75 of the
old rate, at 0.70 to 0.83 of its CPU time. The file's lock now changes hands for every block instead of every part, which
[proved to be the cause](#one-file-fewer-syncs-and-a-bias-in-the-benchmark).

## What is left

With the [cheaper transport](relay-cpu.md), on another busy 32-core host:

| Variant | Gbps | CPU-s/GB |
|---|---|---|
| As built | 33.0, 28.4 | 4.9, 5.2 |
| 64 I/O slots | 27.9, 26.4 | 5.6, 5.7 |
| Also three times the commit window | 29.4, 26.8 | 5.6, 5.9 |
| Also four times the jitter window | 22.8, 28.0 | 6.1, 5.9 |
| 64 slots, and one mapping per file for the read-back | 24.2, 28.7 | 5.5, 5.3 |
| No read-back or hash at the destination, as a bound | 30.9, 31.3 | 4.5, 4.7 |
| That, with the slots and both windows | 31.4, 34.4 | 4.6, 4.6 |

A profile of 5.3 there has 1.0 for AES-GCM, 0.8 for BLAKE3, 1.1 for sockets and 1.45 for files. Half of rclone's time was 3.3,
so even removing both the cipher and the hash would not reach it. Verification stays: it costs about a tenth.

Go's AES-256-GCM runs at 2.2-2.6 GB/s on a shared Zen 5 core, AES-128-GCM at 2.7 and AES-256-CTR at 4.5-4.9. It does not use
VAES. The two AEGIS modules for Go could not be downloaded, and writing a cipher in assembly was rejected as a risk to users.

Two guesses were wrong. The kernel's page-list lock seemed to limit tmpfs to about 35 Gbps, but a plain local copy runs at
135-195 Gbps. And a warm-up copy did not prevent every slow first run: one took 26.9 s after it, while the benchmark's untimed
steps were also about four times slower. The variants above were throwaway patches, and are not in the history.

## One file, fewer syncs, and a bias in the benchmark

These trials ran on 8 shared Zen 5 cores, alternately with the code before each change.

| Change | Effect by itself | Kept |
|---|---|---|
| No mutex around a block's write. The second thread spins on the inode lock instead of sleeping | One 4 GB file on tmpfs: 10.3 and 9.8 Gbps against 6.7 and 7.1. With 32 files, the spinning is 0.13 CPU-s/GB on tmpfs and 0.04 on ext4 | Yes |
| An upload's directories are synced once, so a part needs two `fsync` calls instead of five | ext4: 1.15, 1.03 and 1.11 times the rate, at 0.92 to 0.96 of the CPU time | Yes |
| No sync of a part at all, as a bound | 1.26, 0.99 and 1.13 | No |
| Three times the commit window | 1.09, 0.95 and 1.06 | No |
| `POSIX_FADV_NOREUSE` for the read-back | tmpfs still activates every page | No |
| `O_DIRECT`, measured with eight `dd` | 1.5 GB/s written and 1.7 read, so a direct write and read-back would halve the rate | No |
| Go 1.27 | Its AES-GCM has no VAES code either; not measured | No |

On 32 idle Zen 3 cores, the first two together raised one file from 8.1-8.5 to 10.7-11.1 Gbps, and 64 files from 35.4-37.2 to
38.1-41.0. On ext4 the gain was within the spread: 19.9-21.0 before and 20.4-22.0 after.

The development VM reports free pages to its host after 2 s, and their next use took up to 0.4 CPU-s/GB. hopcopy's untimed
set-up lasts 2 s, and the peers' does not. Every tool now starts directly after the benchmark has allocated and freed that
memory. The effect still appeared in one later profile. The slow runs on ext4 (9 to 10 Gbps) did not recur in six runs, but
this was not shown to be their cause.

A profile of rclone showed that 3.2 of its 5.7 CPU-s/GB are MD5 in its server, which checks what it writes. With
`--ignore-checksum` it verifies nothing, and is faster than hopcopy. The benchmark now runs both.

On Zen 5, hopcopy's best profile totals 3.1 CPU-s/GB: 0.62 for AES-GCM, 0.34 for BLAKE3, 0.48 for sockets and 1.12 for
tmpfs. Half of rclone's time is 2.6 to 2.9 there. Only the cipher could shrink by that much, and only with assembly of
our own. That stays rejected: a 10 Gbps gateway needs about two cores as it is, so no job would finish sooner.
