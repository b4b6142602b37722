# `cp` did not ask while another rented job ran

- **Found by.** A model testing the product.
- **Symptom.** On a terminal without `--yes`, a job was submitted at once if a coordinator was running.
- **Cause.** Only the rental of a coordinator asked.
- **Fix.** A submit to a running coordinator asks too, unless it only follows its own active job without a higher cap.
- **Cost.** none
- **Test.** `TestCopyOnATerminalAsksWhileAnotherJobIsActive` in `test/cloud`.
