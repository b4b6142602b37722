# Bug 79: a job with more than eight sets of destinations exceeded its quote

- **Found by:** a model testing the product.
- **Symptom:** It cost 1.2 to 1.4 times the quote, and paused at the stated cap without a fault.
- **Cause:** The planner prices the smaller demands on the shared routes. The scheduler preferred any route to a subset of a chunk's destinations, so
  the chunk left the source once per subset.
- **Fix:** The scheduler ranks the shared routes above those of subsets.
- **Cost:** None.
- **Test:** `TestDemandWithoutItsOwnRouteTakesTheSharedOne`.
