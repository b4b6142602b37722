# Bug 153: two coordinators did not survive a restart 30 s after the third was lost

- **Found by:** a model testing the product.
- **Symptom:** If the lost one was the leader, and another restarted 31 s later, there was no leader until the third returned.
- **Cause:** The 30 s began only after the election and the new leader's first failed observation.
- **Fix:** A voter is evicted after 20 s of a term.
- **Cost:** A coordinator that is cut off for 20 to 30 s now has to rejoin as a learner.
- **Test:** `TestPairRestartsThirtySecondsAfterTheLossOfTheLeader`.
