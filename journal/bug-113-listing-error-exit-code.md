# Bug 113: an invalid selection that only the listing found exited with 1

- **Found by:** a model testing the product.
- **Symptom:** `--include lane1` for a directory exited with 1, which tells a scheduler to retry.
- **Cause:** Every failed job had that exit code.
- **Fix:** The listing marks such an error, the job has `has_invalid_input`, and the commands exit with 2. The state is still `failed`.
- **Cost:** A field in the task result and in the job.
- **Test:** `TestMistakenSelectionSendsNothing` and the destination filter tests now expect 2.

## Second reader

Another model checked `TestMistakenSelectionSendsNothing`. Five exact exit codes changed from 1 to 2, and its messages and other
assertions are unchanged. Those five cases fail on `36b45491`.
