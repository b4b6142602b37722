# Bug 390: later jobs skip a long range of keys that left the source

- **Found by** a model testing the product.
- **Symptom.** The source dropped 600 consecutive keys. Only the first job reported them as `removed_at_source`, while each job reports 500. After the partner removed those copies and
  another job was `done`, `verify` reported them as `missing`.
- **Cause.** A job without `--delete` skips the [retired ranges](receipt-history.md) of the index, so it neither names their copies nor notices that they are gone.

## Given up

| Option | Why not |
|---|---|
| Compare the ranges that hold copies | A job can notice an absent copy only by listing it. In week 52 of 90 million objects a week, each job would list and name 4.6 billion kept copies, 51 times its own keys, and pay for that under its cap |
| Let `verify` accept a missing copy whose key left the source | That copy may be the only one, and `verify` cannot tell its loss from a removal that a later job would have accepted |
| A higher threshold for a range | The main job's weeks exceed any threshold |

None was built. The result of `verify` is conservative: those copies are missing, and their receipts are in force. It deletes the index, so the next job compares the range and the next
`verify` passes. If it cannot write, a job with `--delete` also compares the range.

`TestKnownBug390ListingOmitsALongRangeOfKeysThatLeftTheSourceEarlier` shows it.
