# The requests of a job in sequence

## Problem

One object took 5.5 s on stores with 50 ms of latency, and the fixed part of a job 23 s at 200 ms. The goals were 2 s and 8 s, which allow about 38 requests in sequence.
**Both are missed.** The same fixed part would explain a short bucket job that took 1.5 and 2.9 times its quote: a profile has no store latency, so a quote omits it.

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
- **A constant for this time in the quote.** It is 0.3 s on a local server and 16 s at 200 ms, so no constant is right. A profile would need a latency per store.
