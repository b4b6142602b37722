# Bug 396: a published object failed as never copied (partly fixed)

- **Found by** a model testing the product.
- **Symptom.** During a pause, the user removed from the source what was already visible at the destination. The resumed job failed 42 of those 4,200 keys as "never copied".
- **Cause.** A pause finishes the chunks in flight, but receipts are written only for a whole segment. The next listing fails each key that left the source without a receipt.
- **Fix.** The cause now says that no copy had a receipt. The text of release `36b45491` is still recognized in its segments.
- **Test.** `TestVanishedFailureOfTheReleaseIsRecognized`.

## Open: the keys still fail

The copies are complete, but without their source no job can give them a receipt. The job errs toward `failed`, and `job report` shows during the pause which keys are `copied`.

| Option | Why not |
|---|---|
| Write the receipts of a drained segment | Not built, for lack of time to test it. A pause would wait for a destination that may be down, and for money that an exhausted cap lacks, and a crash would leave the same result |
| Count a present key as copied | The job would be `done` with an object that no checksum covers, and that another program may have written |

`TestKnownBug396PublishedKeyWithoutAReceiptFailsOnceItLeavesTheSource` shows it.
