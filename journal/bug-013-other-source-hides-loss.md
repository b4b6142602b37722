# A job from another source erased the receipt of a lost object

- **Found by:** A model testing the product.
- **Symptom:** `verify` reported an object as `missing`, and passed after a job from a second source.
- **Cause:** `SelectMissingState` forgot every key that the destination and this job's listing lack.
- **Fix:** Another source's receipt keeps its state, unless a job from that source has recorded the key as removed.
- **Cost:** After a source has moved, a key that then leaves both sides stays `missing` until a job runs from the old location.
- **Test:** `TestJobFromAnotherSourceKeepsTheReceiptOfALostObject`.
