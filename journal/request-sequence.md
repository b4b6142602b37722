# The requests of a job in sequence

## Problem

One object took 5.5 s on stores with 50 ms of latency, and the fixed part of a job 23 s at 200 ms. The goals were 2 s and 8 s, which allow about 38 requests in sequence.
**Both are missed.** The same fixed part would explain a short bucket job that took 1.5 and 2.9 times its quote: a profile has no store latency, so a quote omitted it.
A [second round](#second-round) reached 65 requests, and put them in the quote.

## Method

`go test ./test/linerate -run ChosenJob -v -objects 1 -bytes 4096 -latency 50ms -rtt 1ms -trace-requests` prints each request in virtual time. It has no process starts or TLS handshakes,
and its S3 has no part records.

| Requests in sequence | Before | After | Each needs the one before |
|---|---|---|---|
| The client's access check | 7 | 5 | 5 |
| Five spend marks: submit, launch, admission, outcome and end. Each is a write, and then a read of the claim | 10 | 10 | 10 |
| Open the stores and check their identities; the earlier job's filter, the inventory and the listing; one segment | 14 | 10 | 6 |
| Read the segment and the object | 2 | 2 | 2 |
| Claim the destination, and delete its marker | 17 | 9 | 6 |
| Write the object and its receipt | 5 | 5 | 5 |
| Finish: open a writer and check the copy | 13 | 10 | 6 |
| Revoke the writers, and write the delivery record | 13 | 12 | 8 |
| Write the marker revocably | 9 | 7 | 6 |
| Delete the owner record, and revoke the last writer | 11 | 9 | 7 |
| All | 101 | 79 | 61 |

The last column is an estimate from reading the code. It is 3 s at 50 ms, so the goals need another protocol, and not only overlap.

## Changes

The savings were counted in the traces. The sharded final check arrived between them, and also changed the finish.

| Change | Why the order still holds | Requests saved |
|---|---|---|
| A store above the job's own shares its client | The region was checked for the same bucket | 5, and as many TLS handshakes |
| The access check overlaps its independent tests | Deletion is still tested before the write | 2, and more on S3 |
| A new writer lists the unanswered deletions while it reads whether the job has finished | Both follow the creation of its fence | 2 |
| Deleting an absent name lists below it during the fence check | No deletion is sent before the check has passed | 2 |
| A revocation skips an empty staging directory | The listing follows the deletion of the fences | 2 |
| The marker uses an unshared part, and creates its upload without looking for one | The part still precedes the fence check | 2, and 1 more on S3 |
| A listing reads the enclosing roots beside its own, and tests for objects beside receipts | They are only reads | 3 |
| A claim checks above and below at once, and lists receipts while it opens its writer | All precede the owner record, and the nesting is checked again after it | 3 |

Real processes on an S3-compatible server make further requests: the tests of its conditions, its checksums and its order. `bench/datapath -datasets 1x4096` ran alternately
on an overloaded host, which inflates the first row.

| Seconds for one object | `b480bf6a` | Now |
|---|---|---|
| 50 ms | 6.5, 6.7, 5.8 | 5.4, 5.0, 5.7 |
| 200 ms | 21.2, 20.7, 21.2 | 18.1, 18.6, 17.5 |

In virtual time at 200 ms, jobs took 12 to 28 s longer than their quotes of 14 to 33 s.

## Rejected

- **Trusting a fence check of the last 2 s for a write that only creates.** It would save 6. A request in flight can already create a key after the fence, but this would let a writer start one.
- **Claiming an empty destination at admission.** It would save 2, but a job that is refused after a state loss would leave a claim.
- **One mark for the submit and the launch.** A lease needs money, and the ledger has none until a mark is durable.
- **Deleting the expectations beside the marker's write.** A finish that is repeated after a crash would check less.
- **A constant for this time in the quote.** It is 0.3 s on a local server and 16 s at 200 ms, so no constant is right.

## Second round

On [separate machines](where-the-time-goes.md), 12 s passed after the last chunk, and 21 s with 252 gateways. The traces above had hidden two causes. A listing takes 150 ms there, three times
a read, and the finish made 13 in sequence. A job of mixed sizes also has hundreds of small receipt files, which the finish read three times, at most 64 at a time, with a lookup after each of the first reads.
`-list-latency`, `-directory`, and `-trace-requests` on `TestChosenFleet` and `bench/datapath` show these. No wait for a tick or a poll is on the path: between two requests of the trace there are only round trips to the leader.

Seconds in virtual time at 50 ms, each row with those above it:

| Change | One object | With listings of 150 ms | 30,000 objects, such listings |
|---|---|---|---|
| None; the sender's record had added 2 requests | 4.07 | 6.37 | 9.08 |
| The check opens its writer while it lists, and reads the marker beside the owner record. It reads each receipt file once, 256 small ones at a time. It drops the lookup of one key per file if it compares every object anyway | 3.82 | 5.92 | 8.53 |
| The marker is staged, and the index written, beside the record's summary. What the release deletes is read then too. Intents are resolved beside the listing of the receipts. The deletion of a file lists nothing below it | 3.42 | 5.12 | 7.63 |
| A listing tests for an empty destination beside the owner record, and for a copy at the source beside its first page. It prepares once instead of twice. A claim lists the writers above it while it is confirmed | 3.27 | 4.67 | 7.43 |

| Further measurement | Before | After |
|---|---|---|
| One object, in a job for a directory | 5.82 | 4.77 |
| From the last object to `done`: 64 gateways, 31,000 objects in 495 receipt files, listings of 150 ms | 5.5 | 3.2 |
| Real processes at 50 ms, alternately, on two cores of a busy AMD EPYC guest | 4.63, 4.55, 4.68 | 3.55, 3.49, 3.52 |
| The same at 200 ms | 17.40, 17.44, 17.37 | 13.22, 13.15, 13.19 |

Three changes have no row. The test of an S3-compatible server overlaps the claim, which saves 5 requests in the trace of the real processes. The end of a job discards 16 uploads at a time instead of one, which was not timed.
The check no longer divides up to 5,800 small receipt files among tasks, where it had begun at 732.

Resolving an intent can rewrite a receipt file, and POSIX lets `readdir` omit a name that a rename replaces meanwhile. The delivery record and a merge would then lack that file.
So the receipts are listed again if an earlier pass has left an intent. On tmpfs and on the machine's own disk, 300 such renames omitted no name; btrfs and NFS were not tried.

**The 21 s were not reproduced.** With 252 gateways in virtual time, the old finish took 5.2 s. With the threshold lowered so that its 320 files were divided, it took 6.4 s, because each task opened a writer and listed the receipts.
By the rule for segment sizes, the real job had about 1,000 files, so that is one cause. The others may be the one core of each gateway, and the benchmark's index, which one machine serves.

**These requests do not explain the [watch's](watch.md) late runs.** A run arrives with its sentinel, which precedes the finish and follows about 55 requests. In `bench/week` those take 0.55 s of a bound of 6 s, and in directories less.
A shorter week on two cores lacked CPU time, so its latencies say nothing. The plans of its two latest runs had 13 and 16 VMs, and other jobs then waited for the quota.

### What stays sequential

| Requests | Before | Now | Least | Why |
|---|---|---|---|---|
| The client's access check | 5 | 5 | 5 | A refused grant must leave no file, so deletion is tested before the write |
| Five spend limit records | 10 | 10 | 10 | Money is spent only from a durable record, which counts only if the leader's claim still exists after the write |
| Open, identify, list, and write a segment | 10 | 8 | 5 | An unshared store is never used. The receipts are listed before the objects that they describe |
| Read the segment, record the intent, read the object | 3 | 3 | 2 | The intent precedes the first change, but need not precede the read |
| Claim the destination | 9 | 7 | 5 | A writer's file precedes its test for a finished job, then the owner record, its confirmation, and the marker's deletion |
| Write the object, its outcome and its receipt | 6 | 6 | 6 | A fence check precedes each write, and the outcome the receipt. A lookup after the receipt detects an emptied destination |
| Check the copy | 10 | 5 | 4 | The owner record names the writer's scope. The receipts bound the listing |
| Revoke the writers, and write the record | 12 | 9 | 8 | `finished/` precedes the listing of the writers, and their deletion that of their requests. Receipts are final only then |
| Write the marker | 7 | 6 | 3 | An upload is recorded before it has a part, and the part precedes the fence check |
| Release the claim | 9 | 6 | 6 | The marker precedes the owner record's deletion, which needs the writer that is revoked last |
| All | 81 | 65 | 54 | |

The least counts are estimates from the code. They are 2.7 s at 50 ms and 10.8 s at 200 ms, so **these protocols cannot meet the goals**. The other 11 requests are in six steps.

### The quote

Each destination gateway reports its fastest bucket request, and the admission adds 46 times the slowest destination's, or 66 times for a job for some directories, unless its estimate of the final check is longer.
At 200 ms, one object took 13.0 s against a quote of 11.6 s, which had been 2.4 s. For a directory it took 19.0 s against 17.8 s. With listings of three times a read, the quote is a third short.
`plan` opens no store, so it still omits this time. Floors and deadlines are admitted as before.

| Rejected | Why |
|---|---|
| Adding the requests to the estimate of the final check | 30,000 objects were quoted 9.4 s, and took 7.4 s. That estimate is twice the listing's time, which has its own fixed part |
| Creating a store's identity without reading it first | It saves 1. A work store that ignores `If-None-Match` would lose an identity that is not pinned yet |
| Reading an enclosing root's marker beside its owner record | It saves 1. A job that ends between the two reads would leave neither, and its filter would be missed |
| Deleting the last writer's file beside the write of `finished/` | It saves 1. A writer that was fenced meanwhile could open again |
| Revoking several records of replacements at once | Two of them can name one object, and on S3 a second rewrite can restore its ETag |
| Deleting only the record of every upload of one part | The probe of a failing key lies in that upload's directory, and would have stayed |
