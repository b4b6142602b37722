# An acknowledged new job was lost with the coordinators' state

- **Found by** a model testing the product.
- **Symptom.** With a read-only work store, `cp --detach` printed a job ID and exited with 0. After a restart with an empty disk, the job did not exist.
- **Cause.** The submit that creates a job did not wait for its first spend mark.
- **Fix.** It counts as a [command](bug-040-commands-and-state-loss.md), so the reply waits for a durable mark, and otherwise fails with `aborted` after 10 s. An attached `cp` repeats the call.
  A dry run does not wait. Nor does a job whose cap cannot pay for a mark, which stops without spending.
- **Cost.** A submit waits for one write to the work store, which the job needed anyway. `cp --detach` fails while that store is not writable, although its job exists.
- **Tests.** `TestSubmitOfANewJobIsAcknowledgedOnlyWithItsFirstMark`, `TestSubmitOfAJobThatCannotPayForAMarkIsAcknowledged`.
- **Follow-up.** An independent check found that Ctrl-C during this wait printed only `context canceled`, while the job ran. `cp` now looks the job up and names it
  (`TestInterruptedSubmitNamesItsUnfinishedJob`).
