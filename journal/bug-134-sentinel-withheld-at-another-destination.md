# Bug 134: one destination's failure withholds a shared sentinel at another

- **Found by:** a model testing the product.
- **Symptom:** A key that only the first destination gets fails. The second has all of its directory, but no sentinel.
- **Cause:** A segment's result and record hold one failure for all destinations, and `subtreeGate` holds a sentinel's segment as a whole.
- **Open:** No fix was built. It needs a failure mask in the result, the segment record and the listing, a gate for each destination, and a count of failures for each
  destination for the root's sentinel. The job fails by name, and no sentinel appears too early.
- **Test:** `TestKnownBug134FailureAtOneDestinationWithholdsTheSentinelAtAnother`.
