# Bug 396: a published object failed as never copied (partly fixed)

- **Found by** a model testing the product.
- **Symptom.** During a pause, the user removed from the source what was already visible at the destination. The resumed job failed 42 of those 4,200 keys as "never copied".
- **Cause.** A pause finishes the chunks in flight, but receipts were written only for a whole segment. The next listing fails each key that left the source without a receipt.
- **Fix.** A drained transfer writes the receipts of the objects that it has verified, as the segment's receipt file, which a later task of that pass replaces. The write is part of
  the task, so the drain's timeouts bound it, the gateway's grant pays for it, and its fencing token ends it. The failure's cause now says that no copy had a receipt. The text of
  release `36b45491` is still recognized in its segments.
- **Cost.** One receipt call per destination for each segment that a drain interrupts.
- **Tests.** `TestDrainWritesTheReceiptsOfPublishedObjects` and `TestVanishedFailureOfTheReleaseIsRecognized`.

A local job of 6,000 files of 3,000 bytes was paused, its published objects were removed from the source, and it was resumed:

| Build | Runs | Published without a receipt | Outcome | `job pause` |
|---|---|---|---|---|
| Before | 2 | 63 and 105 | `failed` | 1.9 s, measured once |
| After | 3 | 0 | `done` | 1.9 to 2.0 s, measured three times |

## Open: a copy can still lack a receipt

No receipts are written after a crash, after a drain that times out or runs out of money, and for a segment that has sentinels, hashes copies in place or updates a mode or time.
Such a copy is complete, but without its source no job can give it a receipt. The job errs toward `failed`, and `job report` shows during the pause which keys are `copied`.

Counting a present key as copied was not built: the job would be `done` with an object that no checksum covers, and that another program may have written.

`TestPublishedKeyWithoutAReceiptFailsOnceItLeavesTheSource` shows it.
