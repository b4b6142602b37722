# `verify` counted a lost object as consumed after `--deliver-once` was dropped

- **Found by:** A model testing the product.
- **Symptom:** A job with the flag was followed by one without it. An object was then deleted, and `verify` exited with 0.
- **Cause:** The unchanged receipts kept their flag, which `classifyAbsence` preferred to the marker.
- **Fix:** The marker of a complete job from the same source without the flag makes a delivered object `missing`.
- **Cost:** None.
- **Test:** `TestLostObjectIsMissingAfterAJobWithoutDeliverOnce`.
