# Bug 157: a client's revoked key hid the coordinator's valid one

- **Found by** a model testing the product.
- **Symptom.** Every `job resume` by an operator without keys paused again, although the coordinator's file had the new key.
- **Cause.** A delegated key has no expiry, and took precedence until the job ended.
- **Fix.** After a pause, the coordinator's own key takes precedence until a client sends one again.
- **Rejected.** Forgetting the key at a pause: a cancel, or a resume from the page, would then have none.
- **Cost.** None.
- **Tests.** `TestResumedJobPrefersTheCoordinatorsKeyToAnEarlierClients`.
