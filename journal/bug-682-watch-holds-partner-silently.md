# Bug 682: a watch suspends a partner without a log line

- **Found by** a model that tested the fix of 523 on real processes.
- **Symptom.** While a withdrawal was queued or paused before its admission, the watch delivered new runs only to the other partners, and logged no reason.
- **Cause.** Only the permanent suspension had a warning. The provisional one, which that fix added, had none.
- **Fix.** The watch logs the start and the end of a provisional suspension, once each.
- **Cost.** None.
- **Test.** `TestWithdrawalHoldsBackItsPartnerOnlyUntilItIsRejected`.
