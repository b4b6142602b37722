# Bug 347: the cancel of a job that was paused in its first listing ended as `refused`

- **Found by:** a model testing the product. **Fixed.**
- **Symptom:** If the cap or the monthly budget did not pay for the cleanup's VM, the job became `refused`, and kept its owner record without a warning.
- **Cause:** `stopStarvedJob` refused every job that was not admitted, whatever its outcome.
- **Fix:** A job that is cleaning up keeps its outcome, and warns that staged data may remain.
- **Cost:** None.
- **Test:** `TestCancelBeforeAdmissionWarnsIfItsCapCoversNoVM`.
