# Durable commit in a directory

## Problem

An object must be absent or complete after a power loss, and durable when it is acknowledged. That takes two syncs:
one before the file gets its name and one after. The main job needs 9,000 objects/s per destination, and the target
for this layer was 40,000 4 KiB files/s.

Unless stated otherwise, figures are three runs on an otherwise idle 32-core AMD EPYC VM with ext4 (no journal),
with 32 concurrent calls and 1,024 files per directory:

    go test ./internal/store/local -run '^$' -bench 'PutObjects/./batch=256' -benchtime 96x

These are bursts of 24,576 files. XFS, journaled ext4 and NFS were not measured.

## How to sync

| Option | Files per call | Files/s | Median call |
|---|---|---|---|
| fsync per file | 1 | 2,827, 2,970, 2,971 | 10-11 ms |
| syncfs shared by concurrent calls | 1 | 3,453, 4,129, 4,538 | 7-9 ms |
| Hedged | 1 | 3,461, 3,853, 3,494 | 8-9 ms |
| Batched fsync, 32 in parallel | 256 | 13,064, 13,433, 16,513 | 458-581 ms |
| syncfs | 256 | 46,782, 50,179, 53,789 | 134-161 ms |
| Hedged | 256 | 40,189, 44,178, 48,739 | 157-178 ms |

"Hedged" uses fsync while at most 32 paths are pending. Above that it requests a syncfs, starts the fsync calls as
well if the syncfs is slow, and returns when either finishes.

The first hedge started after a fixed 20 ms, which is shorter than a syncfs of the writer's own files. On a loaded
machine (load average 74-93) it reached 20,084, 11,669 and 7,187 files/s beside 19,551, 23,347 and 37,973 for syncfs.
The delay is now 50 ms plus 50 µs per pending path, counted from the start of the running syncfs. On the idle machine
the fixed delay showed no loss (next table), so the gain of this change alone is not established.

## How to publish

The first version was expected to wait for syncs. A block profile showed 11 s in syncs and 44 s waiting for I/O slots,
and `renameat` took 42% of the CPU time: Linux serializes all renames between directories of a file system. `linkat`
plus `unlink` has no such lock, so only a name that already exists is now renamed.

| Files/s | rename | link |
|---|---|---|
| syncfs | 22,597, 26,998, 25,519 | 46,782, 50,179, 53,789 |
| fsync | 12,314, 13,494, 13,241 | 13,064, 13,433, 16,513 |
| Hedged (fixed delay with rename) | 27,159, 23,499, 23,598 | 40,189, 44,178, 48,739 |

Alone, this gives 2.0x with syncfs. The rename version is commit 953e3d6. `O_TMPFILE` was not tried: a file without
a name is not in the writer's directory, so a fence could not stop a frozen writer from linking it.

Completing an upload links in the same way. Setting `chattr +T` on the writer's directory, to spread inode allocation
over block groups, lost three of three pairs on a loaded machine (4,360, 11,132 and 5,500 files/s against 11,600, 16,010
and 7,054) and saved no system time.

## Beside a busy writer

Two loops of `dd if=/dev/zero of=FILE bs=1M count=2048 conv=notrunc` ran on the same file system (16,384 files).

| Option | Files/s | Median call |
|---|---|---|
| fsync | 12,865, 12,498, 13,522 | 0.5-0.6 s |
| syncfs | 1,176; two runs hit the 40 s timeout | 6.9 s |
| Hedged | 43,464, 1,934, 1,960 | 0.2 s, 4.1 s, 4.1 s |

The guess that a hedge is never much worse than the better method was wrong. The likely cause is that syncfs forces the
other writer's gigabytes to the device and the fsync calls queue behind them. The one fast run is unexplained.
Now, after two consecutive syncfs calls of over a second, syncfs is suspended for 16 times the last duration. A single
slow call is ignored, because data that was written once is clean afterwards. Runs of 30 s, in 10 s intervals:

| Hedged | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without suspension | 14,617, 1,740, 2,355 | 2,508, 2,457, 2,713 | 2,457, 2,457, 1,689 |
| With suspension | 11,443, 16,102, 17,459 | 9,497, 16,870, 17,049 | 10,086, 17,254, 17,408 |

**Decision:** hedged with suspension is the default. It gives up 12% to syncfs on a quiet disk and matches fsync on a
busy one. `?sync=fsync` and `?sync=syncfs` select the others.

## Parts

`PutPart` first synced a part's content and its log record together, relying on the hash at completion. The power-loss
test showed that the record can survive without the content, so `ListParts` reported a lost part and the resumed
upload needed a further round. The content is now synced first. With 4 MiB parts, including completion, fsync reaches
2,886, 2,826 and 2,813 MB/s, syncfs 2,441, 2,602 and 2,454, and hedged 629 (the first large write on a fresh VM), 2,722
and 2,639.

The staging file becomes the object, so a duplicate part must not reach it after verification. Part writes hold a
shared `flock` and completion an exclusive one. If a frozen process keeps its lock for as long as a copy would take,
completion verifies and publishes a copy.

## Names that a killed writer did not sync

A resumed job finds such an object in place and writes only its receipt. Nothing records which directories are
affected, so `FinishJob` calls syncfs once, at the price of waiting for any other writer. macOS has no equivalent.
The power-loss model covers the fsync path, and neither this case nor syncfs.

## End to end

A whole job (`go run ./bench/unshaped -scenario small`) first reached 56-63% of the roofline, against a target of 70%.
[Small objects](small-objects.md) continues from there, and explains the timeouts.
Three runs of 196,608 objects with all tools, which were also to compare 16 with 32 I/O slots, each exceeded a 130 s
timeout. Their output was lost, so it is not known which tool was slow.

The roofline writes, syncs, renames and syncs the same number of files on ext4, with no source and no network.

| Objects/s | 130,000 objects, idle machine (`-vms 8 -vm-gbps 10`) | 65,536 objects, 16 loaded cores |
|---|---|---|
| hopcopy | 34,764, 33,051, 30,806 | 19,392, 14,983, 5,896 |
| Roofline | 55,068, 54,049, 55,297 | 32,423, 2,332 |
| rclone | Not run | 4,843, 4,765 |
| 8 rsyncs | Not run | 27,773, 4,653 |

hopcopy reaches 56-63% of the roofline on the idle machine, and 4.0 and 3.1 times the rate of rclone on the loaded one. There the load average rose from 64 to 339 after the first round, and the third round timed out, so that column is only indicative.

## Listing

Warm, 100,000 files (`-bench List -benchtime 5x`):

| Files per directory | Keys/s |
|---|---|
| 10 | 426,099, 447,135, 420,111 |
| 1,000 | 1,041,037, 1,207,273, 1,050,731 |
| 100,000 | 484,917, 552,050, 543,981 |

Small directories miss the target of 500,000. On a loaded machine, prefetching 64 directories instead of 16 changed
nothing (about 300,000) until `GOGC=1000` was set (470,000 against 670,000), so with a small heap the limit is garbage
collection. One directory is read and sorted by a single goroutine.

One run over a directory of 2,000,000 hard links, on 16 loaded cores, took 4.8 s with a peak RSS of 37 MiB.
