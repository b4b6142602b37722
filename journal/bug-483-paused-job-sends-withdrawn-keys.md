# Bug 483: a continued job sends withdrawn keys

- **Found by** a model's test of the product.
- **Symptom.** A job that was paused before a withdrawal of another directory sent the keys when an outdated file continued it. A running job did too.
- **Cause.** Only the creation of a job was checked.
- **Fix.** A resume and a repeated submit are checked, and each admitted withdrawal or new leader checks the active jobs. See [the rule](recipient-records.md).
- **Cost.** A withdrawal fails the active jobs that it outdates.
- **Test.** `TestWithdrawalStopsTheEarlierJobsThatCouldSendItsKeys`, `TestLaterWithdrawalBindsAnUnfinishedJobUnlessItIsRejected`.
