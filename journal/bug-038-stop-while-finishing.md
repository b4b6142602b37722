# A cancel or a pause was discarded while a job wrote its markers

- **Found by** a model testing the product.
- **Symptom.** `job cancel` succeeded while `complete.json` was being retried, and changed nothing. The job later paused, or listed again and resent 20,000 files.
- **Cause.** The commands treated the outcome `done` as final from the start of the last phase. That phase can still pause the job or start another pass.
- **Fix.** Both commands replace `done` until the last marker is written. Once an outcome is final, a command that cannot change it fails:
  a pause, a cancel, and a resume of a job that is being canceled, refused or failed. That covers a cap raise that a second check saw acknowledged and dropped during a refusal. A fatal cleanup or a late probe result no longer replaces a cancel.
- **Considered.** A separate requested state in the record. One field suffices, because no transition leaves `canceled`, and only a resume leaves `paused`.
- **Cost.** A pause or cancel in a job's last seconds now fails, as it already did after the job's end.
- **Tests.** `TestStopCommandHoldsWhileTheCompletionMarkersAreWritten`, `TestCommandFailsOnceTheOutcomeIsFinal`.
