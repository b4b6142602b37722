# Bug 1: a late withdrawal deleted the republished sentinels

- **Found by** a model testing the product.
- **Symptom.** A destination gateway stalled for 10 s and recovered. All 200 republished sentinels were absent, and the job was `done`.
- **Cause.** A call moves away from a suspected gateway, but only a lost one is fenced. The first attempt of `RetireReceipts` continued
  after the second had finished, and deleted whichever version it found.
- **Fix.** All attempts of a segment delete through one shared store writer. The first that finishes fences it before it replies, and the listing of
  a later pass fences those that are still open (`gateway/destination/deletion_fence.go`).
- **Rejected.** Keeping the call at its gateway until the coordinator declares that lost: it costs a VM for each short stall, and misses a task that is assigned again
  after a drain or the loss of its source gateway. Pinning the version in the request: it misses a stall after the comparison.
- **Cost.** Only with `--delete` or `--publish-last`: about ten small requests for each segment that retires receipts, and empty files below `.hopcopy/deletions/` while the job runs.
- **Test.** `TestLateWithdrawalKeepsTheRepublishedSentinel`.
