# Dividing the final check

## Problem

One task on one gateway compared every receipt with a listing, wrote the delivery record and compacted the receipts.
That took 70 s for 80 M synthetic objects, which was half of an unchanged rerun, and by arithmetic 31-46 minutes per
billion keys of a bucket. It had no checkpoint, so the loss of that gateway repeated all of it.

## A scan of short tasks

The finish is a sequence of steps. A large step is divided by key range, and the coordinator stores only the unfinished
ranges and a few sums. A small job runs all steps in its first task.

| Option | Outcome |
|---|---|
| The coordinator plans fixed ranges from the segments | Not built: a rerun has no segment for an unchanged key, and a range with foreign keys or copies to hash stays slow |
| Long tasks that stream checkpoints, and a request to give up half a range | Not built: it needs two more messages, and a rule for a checkpoint that crosses a split |
| **A task ends within 4.5 s, and returns the rest of its range, split if the coordinator has asked for that** | The result is the checkpoint, the split and the measurement of the rate. Each task costs a seek |

- Splits are quantiles of the receipt files, so no key is guessed. Steps over files use the file names as keys.
- A gateway runs two tasks, so its loss repeats at most 9 s of one shard's work. A new leader gets the results again.
- A pause discards the checkpoint: objects may change for days meanwhile, and `done` must not rest on an old comparison.
- A loss can be decided only from totals, so slices return sums and one lost key, and a later step concludes.
- The comparison counts the receipts that it reads. If that reaches the job's total, no older file is read twice.

## Writing one run from many tasks

The record and a compaction are runs whose file names must ascend with their keys, although a repeated task has other
bounds than the lost one, which may still be writing.

| Option | Outcome |
|---|---|
| One run per attempt, and a list of the committed ones | Not built: every reader, including partners' scripts, would need that list |
| **Blocks, whose bounds and output names depend only on the input files** | Any task writes the same files, and a count shows that all exist |

A merged file of the record has its checksum in its name, so the summary's digest comes from one listing instead of a
read of every file. Blocks of a fixed number of files were a wrong guess: a job of 400 small files took seven blocks, each
after a binary search. They are now sized by receipts.

## Pages of a bucket

On 64 machines, a job of 30,060 objects spent 13 s in its finish. Its 30 pages of 160 ms ran in sequence, because
[a parallel listing](parallel-listing.md) needs about 30 round trips to find its ranges. That overran the first slice, and the
small rest was split into 16 tasks, each with its own fence and seek. The receipts already give the bounds of every page,
so 48 bounded listings now run at once, and a small rest stays one task.

| Virtual time, 50 ms a request | Before | After |
|---|---|---|
| Listing of 100,000 objects | 2.1 s | 0.3 s |
| Whole finish of 100,000; of 30,060; of one object | 5.0 s | 2.8 s; 2.3 s; 1.9 s |

The rest is a chain of about 38 dependent requests, which fence, seal, record, mark and release the destination.

## VMs

A VM is rented for a check only if it will work at least as long as its boot or its minimum billing, and from money
that the copy does not need. A VM that already runs is kept for a check that follows within a boot.

## Measurements

`go run ./bench/scale -destinations 1 -objects N check` on 12 cores of a loaded AMD EPYC guest, with one core per gateway. One run each:

| Objects | One gateway, s | Eight, s | Ratio |
|---|---|---|---|
| 16 M | 14.4, 11.7 | 3.8, 3.9 | 3.8, 3.0 |
| 24 M | 24.8 | 5.4 | 4.6 |
| 32 M | 33.7, 28.5 | 7.9 | 3.6-4.3 |
| 48 M, with concurrent pages | 39.7 | 7.8 | 5.1 |

A trace of the 24 M run shows 0.4 s for the first split, 2.5 s with all gateways busy, 2 s in which the last tasks end, and
0.5 s to release the destination and report that. Only the second part grows with the keys. The goal of six times is met only in
the simulator, for 200 M keys.

With two cores per gateway on an idle 32-core VM, alternately and twice: 48 M objects took 20.8 and 20.1 s on one gateway, and 3.6 and 3.7 s on eight, which is 5.6 times.
`verify` of 8 M took 43.4 and 40.2 s against 7.8 and 7.3, which is 5.5 times.

## Still serial

- Each gateway lists the names of all receipt files, twice.
- One task deletes the inputs of a compaction, resolves intents, and searches for retired ranges.
- One task writes the record of a canceled job.
- One object is hashed by one task, without a checkpoint.
