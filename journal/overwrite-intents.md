# Overwrites without a receipt

## Problem

Objects are published chunk by chunk, and receipts are written once per segment. In between, the previous version's receipt is in force, so `verify` called an intact copy `altered`: during a job, after a cancel or failure, and permanently if the source then deleted the key ([finding 1](independent-check.md#findings)). The first fix marked the keys that failed in transfer. It needed the segment to be leased again, and it deleted the receipt, so the copy was never checked again.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Write the receipts at the cancel | Does not cover a lost gateway or cluster |
| Record a segment's keys before sending it | A round trip per segment. Without checksums, `verify` cannot tell hopcopy's write from another program's. |
| Store the checksum with the object | No request, but Linux has no user attributes on symbolic links, not every file system has them, and an S3 upload takes its metadata before the checksum is known |
| Record the checksum when the store meets an existing name | Misses a key whose copy was deleted but whose receipt remains |
| Each destination gateway looks up each chunk's keys in the receipts | Every gateway reads the receipt table on the data path |
| The listing flags known keys, and the destination gateway records their checksums before it publishes | Chosen |

- The inventory still has 12 bytes per object. Its 32-bit identity now has 28 bits for the key and 4 for size and kind, so a resized object can be told from a new one. About one resized object in 16 is inspected needlessly.
- A receipt without an object flags every needed key of its inventory page. That is imprecise, but costs one bit, and the job removes the cause.
- The write of a chunk's intents overlaps with staging and the first sync in a directory, and with the version reads in a bucket. An upload's completion waits for one metadata write, because only the store knows the checksum.
- Intents share `unconfirmed/` with the earlier marks, so a completing job makes no additional listing request.
- `verify` reads intents only after a mismatch, and then reads the receipts again, which also covers a running job.

## Cost

Commit 783e7e4 ("before") alternated with a build that had intents, the [comparison of directory modes](directory-modes.md) and unrelated overlay changes ("after"), so the intents were not measured alone. All runs are listed. They used 3 cores of a shared AMD EPYC guest at a load average near 100.

| Workload | Before | After |
|---|---|---|
| `bench/weekly -objects 200000 -size 800MB -runs 1`, seeds 1-3: bill after 1% changed | $0.0025 and 21.9 MB each | $0.0025 and 21.9 MB each |
| The same, as a share of the first bill | 1.31%, 1.32%, 1.32% | 1.09%, 1.23%, 1.33% |
| The same, speedup of the unchanged rerun over rclone | 1.70, 1.40, 1.78 | 1.23, 1.43, 1.45 |
| A separate first copy of that size, spend | $0.1854 | $0.1862 |
| Its unchanged reruns, s | 3.84, 4.35, 4.60, 4.21, 5.13 | 3.84, 4.40, 4.51, 4.39, 4.62 |
| First copy of 30,000 files of 4 kB to a disk, with request fees | $0.17703, 6.45 s | $0.17705, 5.34 s |
| Overwriting all of them, spend | $0.17758, $0.17754, $0.17755 | $0.17793, $0.17788, $0.17797 |
| The same, s | 7.51, 5.99, 5.30 | 7.74, 6.30, 5.81 |

A job that overwrites only small files was 3-10% slower and cost 0.2% more. The shares of 1.09% and 1.23% are no gain: those two first copies cost more. Their details were not kept, and the separate first copy did not reproduce it. The five direct pairs did not reproduce the lower speedups either.

## Wrong guesses

- A plain `job cancel` was expected to reproduce the bug reliably. It drains the chunks in flight: five cancels in the end-to-end test left 12, 1, 0, 0 and 0 objects without a receipt, and the last three jobs finished. The test now kills the source gateways first. Commit 783e7e4 fails it in a directory and in a bucket.
- The first version flagged every file whose key ends in `/`, because such a file can replace a directory marker in a bucket. A test of the request count caught the intents that this added to a first copy.
