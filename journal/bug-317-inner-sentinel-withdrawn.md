# Bug 317: inner sentinels are withdrawn below a sentinel that cannot be

- **Found by** a model testing the product.
- **Symptom.** The store denied the deletion of `a/DONE`, and the source got `a/b/new`. `a/DONE` stayed visible, but `a/b/DONE` was removed and not published again until the store allowed the deletion.
- **Cause.** `protectDirectories` loads the locked directories only for segments that are not withdrawals, and `checkPublication` then refuses to restore the inner sentinel.

## Fixed

- **Fix.** The coordinator assigns withdrawals in order of depth. Each reads the locks of the lower depths, and neither withdraws nor deletes a sentinel below one.
- **Cost.** Each depth that has a withdrawal adds one task's latency, and one listing of an empty prefix for each destination gateway.
- **Test.** `TestInnerSentinelsStayBelowARefusedSentinel`, `TestWithdrawalWaitsForThoseOfLowerDepths`.
