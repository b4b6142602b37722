# Bug 482: withdrawn keys reach the next week's directory

- **Found by** a model's test of the product.
- **Symptom.** After a withdrawal at `inbox/41`, an outdated file sent the keys to `inbox/42`.
- **Cause.** A withdrawal bound only its root, and those above and below.
- **Fix.** It also binds its partner's name, its mapping and later siblings. See [the rule](recipient-records.md).
- **Cost.** Such a job needs the rules of the withdrawal, or `--resend-withdrawn` once.
- **Test.** `TestWithdrawalFollowsItsRecipientToOtherRoots`, `TestRecordsOfAnEarlierWeekBindAnotherCluster`.
