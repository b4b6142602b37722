# Bug 34: a revoked read token was valid again after a loss of state

- **Found by:** a model testing the product.
- **Symptom:** After `cluster page --rotate-token` and the loss of all coordinators' logs, the first token was accepted again.
- **Cause:** The token's salt was only in the replicated state.
- **Fix:** A rotation writes the salt, with a sequence number, to the work store before it commits it. Each coordinator reads that copy before it
  checks its first token, and uses the newer of the two. Letting only a new leader restore it would have left a window in which followers accept the
  old token.
- **Cost:** A rotation, and a coordinator's first token check, fail while the work store is down. The work store has one more file.
- **Test:** `TestRotationSurvivesALossOfState`.
- **Second check:** It showed that a rotation by `36b45491` never reached the work store. Each coordinator now copies such a salt at its
  start (`TestTokenThatAnEarlierReleaseRotatedSurvivesALossOfState`).
