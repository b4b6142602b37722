# A receipt run with a corrupt name failed every job

- **Found by:** A model testing the product.
- **Symptom:** A run whose 19-digit start time exceeds 63 bits made each listing fail.
- **Cause:** The name pattern accepted it, and its parse error ended the inventory.
- **Fix:** The pattern rejects it, so the run counts as lost and its objects are hashed in place.
- **Cost:** None.
- **Test:** `TestRunWhoseStartTimeOverflowsIsIgnored`.
