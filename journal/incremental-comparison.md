# Incremental comparison

## Problem

A weekly job must find, among 90 M objects, those that each destination lacks, before admission. Source and destination are up to 200 ms apart and every byte between them is billed. Size and modification time are not enough: an edit can keep both, and a destination object can be altered or deleted after its receipt was written.

## Designs

Only the last was built. The figures of the others are arithmetic, for 60-byte keys and 16-byte versions.

| Design | Bytes per object | Objection |
|---|---|---|
| The source sends keys and versions, the destination answers | About 80 before compression | A first copy pays for every key, and every batch waits for a round trip |
| The destination sends its receipts | About 130 before compression | Checksums and versions do not compress, and a receipt does not show that the object is still there |
| Hashes of key ranges, refined where they differ | Near 0 when nothing changed | With 1% of objects changed at random, a range of 256 keys differs with probability 92%, and each level adds a round trip |
| **The destination streams fingerprints** | 12.00 measured; 12.6 with 1% edited | 1.1 GB per destination for 90 M objects, even if nothing changed |

The destination joins its listing with its receipts, and sends a 32-bit hash of (key, size, kind) and a 64-bit hash that adds the receipt's source version. The split is uneven because the errors are: a collision in the first costs one inspection, while one in the second skips a changed object. The salt is new for each listing, so neither recurs. If only the first matches, both sides obtain a checksum in their own region, and equal content needs only a receipt.

## Measurements

`go test ./internal/listing -run xx -bench Run -benchtime 1x -objects 4000000` compares generated listings with two destinations in one process. Calls take a 200 ms round trip and have no rate limit. The machine was a shared 32-core AMD EPYC guest with a load average between 10 and 60, which explains the wide ranges. The variants ran side by side, six times each.

| Page limit, nothing changed | Thousand keys/s |
|---|---|
| 64 Ki objects | 307-318 |
| **256 Ki** | 611-1,130 |
| 512 Ki | 561-1,432 |

The first guess of 64 Ki was wrong. A request names the last key of the previous page, so pages cannot overlap, and prefetching on both sides still gives one page per round trip: 328,000 keys/s. Overlapping requests by page number would need a responder with durable state, and was not built. 512 Ki was faster only in its two best runs, and doubles a message of 3 MiB. Pages start at 16 Ki and grow fourfold, so a small job does not buy much of a large inventory.

| Batches of 4,096 awaiting inspection, 1% edited at equal size | Thousand keys/s |
|---|---|
| 8 | 148-171 |
| **48** | 303-678 |
| 64 | 311-766 |

This is the worst case for latency, because every batch needs a call. It misses the goal of 1 M keys/s; 48 batches allow at most 983,000. The window is limited by memory: listing 2 M files in one real directory peaked at 71 and 138 MiB of RSS, and at 184 and 190 MiB with a slow consumer that filled every queue, against a limit of 256 MiB.

A profile of the empty-destination case showed that the benchmark's own `fmt.Sprintf` took most of the listing goroutine. With a cheaper generator, three runs of the chosen settings at a load average of 70 to 87 gave:

| Destinations | Thousand keys/s |
|---|---|
| Empty (one call each) | 2,085, 2,359, 2,956 |
| Unchanged | 954, 1,141, 1,142 |
| 1% edited | 576, 682, 697 |

On a real link the inventory also needs 12 MB/s for each million keys/s.

## Mistakes

- A resumed listing requested the inventory from the first key, and so paid again for the part before its checkpoint.
- An empty source directory is not listed by a destination in which it still holds older objects, so every rerun had work to do. Such a directory is now inspected by name.

## Receipts

Receipts are sorted runs because any destination gateway may write any segment's file, without coordination, and comparison needs them in key order. Compaction merges all earlier runs once there are eight. A size-tiered policy would rewrite less, but names do not reveal sizes, and it was not built.

`verify` invalidates a silently corrupt object's receipt by rewriting its file. A run of tombstones would have to sort between the last job and the next by the clock of a partner's machine.

## Reruns through the binary

The first run of `bench/weekly` missed the goal of twice rclone's speed: unchanged reruns took 12.4, 14.3 and 12.8 s, against 19.0, 20.5 and 23.9 s. The first guess was the cost of `stat`, but the same comparison in one process took 4.8 to 5.6 s. The cause was the link. A link without a planned rate had one connection, and at `--scale 0.05` the longer link gives one connection little more than 1 MB/s, for an inventory of 12 MB. A listing now gets up to 16 connections. Hashes of key ranges would also have fixed the unchanged case, but not a rerun with scattered changes, and were not built.

Copying the changed 1% had a separate limit. A segment of 8,192 entries kept all of its memory slots although about 80 entries had work, so four segments were in progress at a time.

| 1% of 1 M files changed; three alternating runs, load average 190 to 310 | Before, s | After, s |
|---|---|---|
| Listing, which only the connections affect | 13.2, 12.3, 13.3 | 4.3, 9.8, 3.4 |
| Copying, with both changes | 13.5, 13.9, 13.3 | 2.1, 2.9, 2.0 |

## Modes and times

A `chmod` or `touch` changes a file's version but not its content, so the copy is adopted, and at first kept its old mode and time. The inspection now reports the difference, so only those objects are quoted and billed for an update.

A fence check before `chmod` would not stop a gateway that freezes between the two. The writer therefore links the file into its own directory and changes it through that path, which a fence removes. The update changes the copy's version, so a repeated call hashes the copy again. An empty directory has a constant version, and is inspected by name in every job.

## Receipts of deleted objects

The destination never learns the source's keys, so `verify` kept reporting an object that was deleted from both sides.

| Option | Objection |
|---|---|
| At completion, delete each receipt without an object | Hides an unchanged object that was deleted during the job |
| Send such keys to the source, which writes tombstones | Adds a second kind of receipt to the counts that decide when a job is done |
| **Remember the keys that had no object during the inventory; at completion, delete those that got no new receipt** | The keys are in one gateway. If it is lost, or they follow the inventory page after the source's last key, the receipts remain. |

A later change gave connections only to the directions that gateways dial in advance. An inventory travels the other way,
so unchanged reruns took 12.4 to 12.6 s again, and no test noticed. The reverse direction now has a count too, and is
dialed on demand. With 300,000 files an unchanged rerun fell from 5.0 to 2.2 s (one run each).

## Objects that were edited in place

A segment that is leased again, and every range of a later pass, first asks the destinations what they hold. A
destination with a valid receipt for an older version of the same size replied with that receipt's checksum, and the
source hashed the whole object to compare it: once for each range, and once for the completion. Reading the code found
this; in the regression test a 100 kB object was read 14 times. The listing has already made that comparison, so during
a transfer a destination now omits a copy whose receipt names another source version.
