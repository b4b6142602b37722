# Small objects against the disk's roofline

## Problem

A job of 4 KiB files reached 56-63% of the batched durable-write roofline, against a target of 70%, although
[the store alone](durable-commit.md) reached about 80%. Runs with all tools timed out.

The command is `go run ./bench/unshaped -scenario small -small-objects 130000`, on ext4 without a journal and with
`discard`. "Idle" is a 32-core AMD EPYC VM. "Loaded" is six cores of a shared one at a load average near 100.

## What was wrong with the benchmark

| Cause | Evidence | Fix |
|---|---|---|
| Deleting a file waits for a discard request | With 65,536 objects, the timed parts were 15 s of a 52 s run. `unlinkat` had as many CPU samples as all goroutines of hopcopy, a third of them in `blkdev_issue_discard`. This is the likely cause of the timeouts | The results are printed before any deletion |
| ext4 steps over each recently deleted inode when it allocates one | `recently_deleted` was hopcopy's top symbol. Its second run took 5.90 s and 72 CPU-s/GB, and its first 3.95 s and 56 | The same |
| A new coordinator waits 2 s for its hosts before it launches a gateway | Gateways started 0.1 s after `cp` in two runs, and 1.9 and 2.0 s after it in two others | The benchmark waits first, as it does for the other tools' servers |
| The first read of a source file writes its access time | `touch_atime` appeared in the first tool's profile | The source is read once before the first run |

## Where the time went

A temporary build logged the start and end of each phase. Loaded, in seconds after the start of `cp`:

| Gateways start | Listing ends | Last object is durable | Finish starts | Staging is removed | `cp` exits | Roofline |
|---|---|---|---|---|---|---|
| 0.08 | 0.38 | 4.72 | 4.79 | 5.06 | 5.34 | 4.00 |

The expected gap was system calls per object. In fact the transfer took 4.3 s, and the other second was fixed cost:

- Every chunk in flight had a staging directory, and `FinishJob` removed the idle ones in 200-250 ms. A writer now keeps 16.
- The transfer exhausted the limit on reports, so the last result waited 40-100 ms, and the final report could too.
  Both now have a limit of their own, and the finish starts 10-25 ms after the last receipt.
- Each of 620 segment, receipt and other metadata files synced all of its ancestors. Concurrent writes now share those syncs.

Two changes save CPU time for each object: `openat2` opens a source file without opening each of its directories,
and the read-back uses `O_NOATIME`. Idle, in seconds, with the corrected benchmark:

| | Time | CPU-s/GB |
|---|---|---|
| Before, always run first | 4.02, 3.66, 3.64 | 90, 81, 82 |
| With these five changes | 3.27, 3.16, 3.04 | 63, 63, 61 |
| Roofline | 2.58, 2.52, 2.37 | |

Of the remaining time, `syncfs` runs for 1.9-2.3 s in every variant of the next table, however many calls that is
split into (26 to 86). Starting and listing take 0.35-0.45 s, and the end 0.1-0.2 s.

## Limits and sizes

Idle. All rows after the third also have the limit of 32,768 entries. They alternated with the first three in groups.

| Variant | Time, s | CPU-s/GB | Kept |
|---|---|---|---|
| At most 65,536 open entries at the source | 3.09, 3.17, 3.09 | 62, 64, 62 | As 131,072 |
| 20,000 | 3.37, 3.41, 3.39 | 52, 52, 56 | |
| 32,768 | 3.34, 3.17, 2.96 | 58, 55, 56 | |
| 32 I/O slots instead of 16 | 3.20, 3.28, 3.17 | 74, 77, 77 | |
| 8 I/O slots | 3.77, 3.51, 3.56 | 58, 58, 59 | |
| Segments of at least 900 objects instead of 256 | 2.95, 2.89, 2.96 | 45, 45, 47 | As 1,024 with 4 MiB chunks |
| Longer staging names, for fewer entries to scan in a directory block | 3.11, 3.02, 3.41 | 61, 63, 68 | |
| No fsync hedge | 3.26, 3.12, 3.40 | 56, 53, 54 | |
| `chattr +T` on the writer's directory | 3.37, 2.98, 3.12 | 59, 58, 58 | |

The entry limit gains no time. It exists because an 80 Gbps plan otherwise lets gigabytes of small objects wait in the
destination's memory, and it is higher than any row because a long path needs more entries in flight. With it, the largest
process of a 1 M object job still reached 2.6 GiB, of a 10 GB buffer.

Larger segments balance a small job less evenly, so the minimum grows with the chunk size, and gateways with chunks
of up to 1 MiB keep 256.

## Moving work out of syncfs

One kernel thread allocates and submits the blocks of all files in a `syncfs`. Idle, always in this order:

| For each staged file | Time, s | CPU-s/GB |
|---|---|---|
| Nothing | 3.09, 3.53, 2.98 | 67, 78, 66 |
| `sync_file_range` after the write | 4.31, 4.59, 3.97 | 73, 76, 70 |
| `fallocate` before the write | 2.81, 2.89, 2.81 | 60, 65, 60 |

`fallocate` seemed to win, but the first tool of a run tends to be slower, for a reason that was not found. The same
effect may overstate the gain of the five changes above. With the order alternated, on a VM whose host was busy,
`fallocate` lost three of three pairs (3.46, 4.46 and 5.07 s against 3.22, 3.54 and 3.59 s), so it was not kept.

In those runs rclone took 37.4, 42.0 and 35.7 s, eight rsyncs 3.95, 4.32 and 4.02 s, and the roofline 3.16 and 2.90 s.
The second run timed out before the roofline.

## Each change by itself

One change was removed at a time, in random order, on the VM with the busy host. An asterisk marks the first tool of a run.

| Removed | Time, s | CPU-s/GB | Direct evidence, loaded |
|---|---|---|---|
| Nothing | 3.39, 3.13, 4.20 | 65, 61, 77 | |
| Limit of idle directories | 3.95, 3.64, 3.51 | 74, 68, 65 | Removing the staging area takes 7-81 ms instead of 180-626 ms |
| Urgent reports | 3.69, 3.65, 4.22* | 70, 71, 86 | See above |
| `openat2` | 4.61*, 4.24, 3.72 | 89, 84, 80 | The source's opens take 0.8 CPU-s instead of 1.6 |
| `O_NOATIME` | 3.04, 4.44*, 3.03 | 59, 89, 65 | The read-back's `pread` takes 0.2 CPU-s instead of 0.7 |
| Shared directory syncs | 2.99, 3.64, 4.20 | 62, 74, 80 | None |

No difference in time exceeds the noise of that machine. Only `openat2` saved CPU time in every run.

## The order of the tools matters

Commit `b5c6e5e` had 0.88, 0.89 and 0.93 of the rate of `85e5831` when it ran first in each round of 130,000 objects.
When it ran second, with no other tool in the round, it had 1.16, 0.95 and 0.97. A loss of a few percent is not excluded.

## A suspected regression

On a contended 32-core host, 6d53298 ran at 0.96, 0.91 and 0.79 of the rate of 9761f6a, always directly before it. On an idle VM, in the
order old, new, new, old, six runs each took 2.90-3.31 s against 2.93-3.39 s for the old code. No regression was confirmed.

Those runs reached 0.89 to 1.03 of the roofline, but the benchmark then prefaulted memory for every tool except the roofline. With
that corrected, the ratios were 1.00, 0.80 and 0.82. Both were slower than before, possibly because many files had just been deleted.

## System calls since 36b45491

A traced job of 2,000 files made about 44 calls on files per object, against 24 for 36b45491. Ten of the 20 resolved the staging directory twice, each time by
opening the root, reading its mount ID, `openat2` and two closes. A batch now opens it once per step, and each file looks up its path once, which still
stops at a fence's rename. That saves eight. The others are fixes: the mount check and the lease of a read, the ACL and the second status of a
listing, the writer's mark, and the final check.

Single runs of 60,000 files at a load of 300 took 72 and 65 CPU-s/GB, against 78 before and 61 for 36b45491. Their rates, 3,300-8,900 files/s, say nothing. **The goal of
36b45491's rate is not shown**, and other sizes were not timed.
