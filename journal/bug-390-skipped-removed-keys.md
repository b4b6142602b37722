# Bug 390: later jobs skip a long range of keys that left the source

- **Found by** a model testing the product.
- **Symptom.** The source dropped 600 consecutive keys. Only the first job reported them as `removed_at_source`, while each job reports 500. After the partner removed those copies and
  another job was `done`, `verify` reported them as `missing`.
- **Cause.** A job without `--delete` skips the [retired ranges](receipt-history.md) of the index, so it neither names their copies nor notices that they are gone.

## Tried: compare the ranges that hold copies

With `ListRetiredRanges(false)` in `Policy.listSkippedRanges`, every job compares those ranges. The symptom disappears: two consecutive jobs each reported all 600 keys, and
`verify` passed after the partner's removal. But the cost of a weekly job then grows with the number of past weeks. One listing in the comparison's test fixture, with 52 weeks of
2,000 keys, of which the source had dropped the oldest:

| Dropped weeks | Removed keys in the manifest: now | With the change | Bytes exchanged with one destination: now | With the change |
|---|---|---|---|---|
| 5 | 0 | 10,000 | 1,104,536 | 1,273,685 |
| 20 | 0 | 40,000 | 744,385 | 1,261,848 |
| 51 | 0 | 102,000 | 230 | 1,235,101 |

`TestComparisonSkipsRetiredWeeksUnlessTheyAreDeletedOrListed` failed with 104,000 entries instead of 4,000. By arithmetic, in week 52 of 90 million objects a week, each job would
list and name 4.6 billion kept copies, and pay for that under its cap. The change was dropped. A job can notice an absent copy only by listing or requesting it, and must name each
kept copy to report it, so any complete fix has this growth.

## Not built

| Option | Why not |
|---|---|
| Let `verify` accept a missing copy whose key left the source | That copy may be the only one, and `verify` cannot tell its loss from a removal that a later job would have accepted |
| A higher threshold for a range | The main job's weeks exceed any threshold |

The result of `verify` is conservative: those copies are missing, and their receipts are in force. It deletes the index, so the next job compares the range and the next
`verify` passes. If it cannot write, a job with `--delete` also compares the range.

`TestKnownBug390ListingOmitsALongRangeOfKeysThatLeftTheSourceEarlier` shows it.
