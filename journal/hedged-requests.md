# Requests that stall

## Problem

With 2% of a bucket's requests stalled for 10 s, a job of 47 s took 113 s more. The goal was 15 s. The stall timeout was eight times the longest recent wait, and each
expiry doubled it for all requests. Once one stall had been answered, it was 80 s. A job has about 100 requests in sequence, and each fan-out of 100 meets a stall.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Race two requests, or abandon the first | Abandon it. One attempt runs at a time, so metering, validation and buffers do not change | A race saves only the rare original that answers just after the hedge |
| When | Once the bucket has stalled for 4 s, for 10 minutes; after three times the 85th percentile; for at most a tenth of the requests | Always: a healthy or merely loaded store would get paid duplicates. The price is 4 s for each process's first stall |
| Reads and listings | Hedged | |
| A segment, a segment's receipts, `finished/JOB`, the deletion of writers' files | Hedged, by `store.WithRepeatableWrites` at the call | A list of names in the store would be far from the invariants |
| A data object | Not hedged: a late creation restores what a consumer or `--delete` has removed | |
| The owner record, the marker, the delivery record, spend marks | Not hedged: each is deleted or replaced soon afterwards | |

Writes that are not hedged keep their stall timeout of 4 s, with its handling of unanswered writes. A stall now raises the timeout of other requests only if
the bucket has answered none meanwhile. So a stalled write is sent again after 4 s more often than before, when about a third were waited out.

## Measurements

Seconds added to a job of 4,000 objects and 29 s at 100 ms, in virtual time (`go test ./test/linerate -v -run MeasureStalls -fault-runs 10`). Other changes to the
job's fixed requests landed between the rows.

| Build | Stalls at the destination | At the source | At both and the work store |
|---|---|---|---|
| Reads hedged | 7-38, median 14 | At most 2 | 15-40, median 25 |
| Repeatable writes too | 11-43, median 17 | At most 9 | 11-33, median 21 |
| The timeout of writes stays at 4 s | 10-19, median 14 | At most 5 | 5-30, median 19 |

The second row was expected to gain 2 s, which is within the noise. What remains is the first stall, one or two in the last objects, and about twelve writes in sequence.

On real processes, with stalls at an S3 destination, alternately, on a loaded 32-vCPU guest. Both builds took 52.7 s without stalls.

| Build | Seconds added |
|---|---|
| b480bf6a | 134, 97, 126 |
| Now | 2.2, 8.1, 5.6 |

The model test's action `stall-reads` causes hedges, whose attempts it bills. It applies the abandoned attempt of a hedged write late.
