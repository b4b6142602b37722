# Bug 74: `job report` used the wrong receipt

- **Found by:** a model testing the product.
- **Symptom:** It proved a copy that `verify` had invalidated and a sentinel that the job had withdrawn, and showed a later job's checksum for a
  removed key.
- **Cause:** The immutable delivery record hid the invalidation. The lookup passed over the job's own tombstone. A removed key matched any receipt.
- **Fix:** The job's newest receipt of a key decides, and is checked against the destination's current one. A removed key matches only a receipt in
  that state that is older than the job.
- **Cost:** A report looks up each of the job's receipts twice.
- **Test:** `TestReportDoesNotProveACopyThatVerifyInvalidated`, `TestReportDoesNotProveASentinelThatTheJobWithdrew`,
  `TestReportOfAFinishedJobIgnoresLaterDeliveries`.
