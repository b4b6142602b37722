# A failure at one destination removed the sentinels of the others

- **Found by:** A model testing the product.
- **Symptom:** With `--existing fail` and an edit at one destination, or a failed key that another one excludes, a complete run
  lost its sentinel everywhere.
- **Cause:** The fix of bug 65 withdrew a sentinel at all destinations after any failure below it.
- **Fix:** A failed key counts as a change only at the destinations that select it and are not known to have it.
- **Cost:** none
- **Test:** `TestFailureWithdrawsNoSentinelAtAnUnaffectedDestination`.
