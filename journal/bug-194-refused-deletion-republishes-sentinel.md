# Each rerun republished a sentinel beside a copy that could not be deleted

- **Found by:** A model testing the product.
- **Symptom:** With `--delete`, a copy under a hold made every job delete and write the sentinel of its directory.
- **Cause:** Each listing planned the deletion again, and counted it as a change.
- **Fix:** The receipt gets `FlagDeletionRefused` after a refusal, and the retry counts as no change.
- **Cost:** The retry that succeeds removes the copy while the sentinel is visible.
- **Test:** `TestRetryOfARefusedDeletionDoesNotRepublishTheSentinel`.
