# Bug 653: after a restore with `--lost`, a forgotten job blocked its directories and the whole root

- **Found by** a model's test of the product.
- **Symptom.** Each later job failed on the claim of a job that neither backup had. `job resume` and `job cancel`, which the message advises, said `no such job`.
- **Cause.** A gateway takes the claim of an unknown job of its cluster as that of a newer job, unless it precedes the start of the history. A declared loss did not move that start.
- **Fix.** The history starts after the declared loss, but no later than the assignment, because the clock that dated the loss may be ahead. The next job ends such a claim like any stale one, and fences its writers.
- **Limit.** A forgotten job whose gateway survives, and first claims after the declaration, still needs its record deleted.
- **Cost.** None.
- **Test.** `TestDeclaredLossMakesOnlyEarlierClaimsOfUnknownJobsStale`.
