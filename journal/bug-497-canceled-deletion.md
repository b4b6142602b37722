# Bug 497: a canceled deletion had no outcome

- **Found by** a model testing the product.
- **Symptom.** The report of a canceled withdrawal called 4,254 deleted copies `excluded`. After the partner had taken the remaining ones, `--deliver-once` sent 15,844 again.
- **Cause.** A task marks all receipts of its segment, deletes, and then writes the outcomes. The cleanup left the marks, which the report read as "kept" and a listing as "deleted".
- **Fix.** The cleanup, or the later job that does it, looks up each marked key. An absent copy is recorded as deleted. The mark of a present one is removed, so its earlier receipt holds again. Until then the report gives the cause "its deletion has begun", and the counts stay inexact. See [the rule](unresolved-changes.md).
- **Rejected.** Clearing only the flag: the report would then name a refusal as the cause.
- **Cost.** One read for each key of the interrupted segments. `history` keeps `unconfirmed_deletion` for them.
- **Wrong guess.** The counts at first stayed inexact for a marked sentinel too, which no cleanup resolves. Seed 630151 showed that; its row keeps the cause.
- **Tests.** `TestCleanupRecordsTheOutcomeOfEachInterruptedDeletion`, `TestUnconfirmedDeletionHasACause`, `copy-outlasts-a-canceled-withdrawal.history`.

## Bug 630, open: a copy that is taken between the interruption and the cleanup

Seed 1406342 still fails after the fix. Its partner takes the marked copies after the gateway's crash and before the cleanup's lookup. They count as deleted, so a job that selects them again sends them again.

For a deletion in flight no fix exists. "The request took effect" and "the request was lost, and the partner took the copy" leave the same store, and need opposite results.
Counting such a key as taken would silently never deliver a deleted copy. A durable mark before each single deletion would limit the doubt to the 64 keys in flight, for one more write per deletion; it was not built.
`known-bugs/630.history` shows it.
