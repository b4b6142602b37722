# Bug 610: an admitted job's filter is forgotten after a client has recorded its stop

- **Found by** a model's reading of the code.
- **Symptom.** A job that was admitted, and then canceled or failed, no longer bound its destinations after a restore from a final limit record that a client had written.
- **Cause.** `WriteFinalLimitRecords` drops the admitted plan, which was the only proof of admission that the checks read.
- **Fix.** They also read `is_admitted`, and a batch keeps it. See [the rule](recipient-records.md).
- **Cost.** None.
- **Test.** `TestLaterWithdrawalBindsAnUnfinishedJobUnlessItIsRejected`.
