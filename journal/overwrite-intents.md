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

## Wrong guesses

- A plain `job cancel` was expected to reproduce the bug reliably. It drains the chunks in flight: five cancels in the end-to-end test left 12, 1, 0, 0 and 0 objects without a receipt, and the last three jobs finished. The test now kills the source gateways first. Commit 783e7e4 fails it in a directory and in a bucket.
- The first version flagged every file whose key ends in `/`, because such a file can replace a directory marker in a bucket. A test of the request count caught the intents that this added to a first copy.
