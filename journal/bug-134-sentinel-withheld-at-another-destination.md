# Bug 134: one destination's failure withheld a shared sentinel at another

- **Found by:** a model testing the product.
- **Symptom:** A key failed at the first destination only. The second had all of its directory, but no sentinel.
- **Cause:** A segment's result and record held one failure for all destinations, and `subtreeGate` held a sentinel's segment as a whole.
- **Fix:** A result names the destinations that omit or have verified each failed key. The gate withholds a sentinel only at the others, and passes
  that mask on to the sentinels above it. A record without the mask withholds everywhere, as before.
- **Open:** A key that fails in the listing, and the root's sentinel. Both make the sentinel follow all other segments, which needs a job without any
  failure. That would need a count of failures for each destination, which was not built.
- **Cost:** One field in a result and in a segment record.
- **Tests:** `TestWriteFailureWithholdsASentinelOnlyAtItsDestination`, `TestFailureWithholdsSentinelsOnlyAtItsDestinations`,
  `TestKnownBug134ListingFailureAtOneDestinationWithholdsTheSentinelAtAnother`.
