# Verifying on gateways

## Problem

`verify` read a copy from the user's machine: 89 hours for a petabyte at 25 Gbps, at internet egress prices, without a cap,
and from the start after any interruption.

## Design

The steps of `verify` are a [scan](sharded-check.md). The local command runs each as one slice, and a job divides them, so both
have the same findings from the same code. The model test compares the two.

| Question | Rejected | Chosen |
|---|---|---|
| Kind of job | A destination without a source: it would claim the copy, and block deliveries for hours | The copy is the job's source, and there is no destination |
| Findings | In task results: an emptied copy has one per key, which the coordinator cannot store | Files in the work store. The job records the writers of committed tasks, so a repeated task counts once |
| Invalidating receipts | In each slice: that changes the receipts that the other slices read | In the last step, from the findings |
| Loss of the coordinator's state, or a rented cluster that ends | Start again, which pays twice | The checkpoint is in the spend mark |

The quote needs the total of the receipts, so the job is admitted after its first steps, as a copy is after its listing.

Splitting by the number of keys was a wrong guess: a thousand objects of a terabyte counted as one small slice. Ranges are
weighted by bytes.

The tests found three faults before the release: a job without findings had no result after a loss of state, two JSON
fields had one name, and the command used the local cluster after `init`.

## Measurements

`go run ./bench/scale -destinations 1 -objects N verify` on 12 cores of a loaded AMD EPYC guest, with one core per gateway and
synthetic objects of 330 bytes. One core verifies an object in 11 µs.

| Objects | One gateway, s | Eight, s | Ratio |
|---|---|---|---|
| 4 M | 44.7 | 8.9 | 5.0 |

Of those 8.9 s, 1.7 s search and total the receipts while only four gateways run, and about 1.3 s wait for the last tasks.

## Limits

- One task reads an object, without a checkpoint.
- The last step reads all findings in one task.
- Each task carries the list of nested deliveries, so a job refuses more than 2,000.

## `job report`

The report ran four lookups at a time, and formatted every row in one goroutine. It now does both on all cores, in order.
`go run ./bench/scale -destinations 1 -objects 4000000 report` on the same 12 cores, once each:

| Format | Before, s | After, s |
|---|---|---|
| Text | 5.3 | 2.7 |
| CSV | 10.9 | 2.7 |
| JSON Lines | 16.7 | 3.9 |
| `b3sum` | 5.9 | 2.9 |

The batches in progress raised the memory from 170-250 MiB to 780-930 MiB. At 24 M objects it was 1,040 MiB. Only the names
of the files grow with a job, at about 0.15 bytes per object. By arithmetic, 6 billion objects take 70-100 minutes on these cores.
