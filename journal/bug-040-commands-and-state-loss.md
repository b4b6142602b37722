# A loss of coordinator state undid acknowledged commands

- **Found by** a model testing the product.
- **Symptom.** After the coordinators lost their disks, a canceled or paused job ran again, and a repeated request ID started a second job.
  A second check lost a `--deny-region` of a repeated `cp` in the same way.
- **Cause.** A cancel waited at most 5 s for its spend mark and then succeeded anyway. Other commands did not wait. A stopped job never retried a billed mark.
  Recovery ignored a pause that was still draining. Marks had no request IDs, and a changed spec caused no mark.
- **Fix.** The record and the mark count the job's commands. The API replies once a durable mark has that count, and otherwise fails with `aborted` after 10 s.
  The command is applied either way, so a cancel still releases the VMs. Its mark is retried, with a backoff if it is billed. Marks hold the request IDs, and recovery reapplies a pause.
- **Considered.** Pausing every rebuilt job: an unattended job must continue. The counter of `RequireMark`: it restarts with each term, so a retry on a new leader would not wait.
  `unavailable` as the error: clients would retry it for 45 s and then blame the leader.
- **Tried.** An independent check found two faults of the first version. `cp` exited with 1 during a 13 s outage although its job ran on; it now repeats the call until the job stops.
  Repeated resumes at an exhausted cap used up the marks; the last one is now kept for a cancel, and a command that changes nothing needs none.
  Another check found that each repeat of `job resume` was applied again, which undid a later pause or lower cap. A resume now has a request ID, and its repeat only waits for the mark
  (`TestRepeatedResumeDoesNotUndoALaterCommand`).
- **Cost.** One mark for each command, and commands fail while the work store is not writable or the cap cannot pay for a mark. Added fields, which older builds ignore.
- **An exhausted cap.** The prepaid marks were lost with their leader, so a cancel after a restart failed with `aborted` if the cap equalled the spend on a billed work store.
  One further mark is now prepaid with a job's first, and the records and the marks say so. Only a terminal outcome uses it, so a rollback past a successful write finds that mark.
  A stored count of all prepaid marks would let each rollback pay for writes twice. It costs one mark ($0.00001). A job that release 36b45491 paused gets it when it next runs.
- **Tests.** `TestCancelAtAnExhaustedCapIsMarkedAfterARestart`, `TestRefusalIsMarkedAfterAStateLossForfeitsTheWholeCapWithTheFirstMark`,
  `TestCancelFailsUntilTheWorkStoreRecordsIt`, `TestAcknowledgedStopSurvivesAStateLossDuringTheDrain`, `TestAcknowledgedSubmitSurvivesAStateLoss`,
  `TestCancelIsMarkedAfterAnOutageOfABilledWorkStore`, `TestRepeatedResumesAtAnExhaustedCapLeaveAMarkForTheCancel`, `TestUnrecordedCommandIsRepeatedWhileItsJobIsActive`.
- **Checked** by a second model. The replacement of `cancel_lost_with_state.py` repeats only a cancel that failed, and keeps the final check. It shows the bug on 36b45491, and passes now.
