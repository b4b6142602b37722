# Bug 614: a withdrawal blocks another partner's other source

- **Found by** a model's test of the product.
- **Symptom.** After a withdrawal from one partner, another's delivery of reports failed for the file's `exclude`.
- **Cause.** That of [613](bug-613-mirrors-refuse-each-other.md), for a partner's name.
- **Fix.** That of 613. A withdrawal or a resend from another source also hid an earlier withdrawal, and no longer does. See [the rule](recipient-records.md).
- **Cost.** None.
- **Test.** `TestGlobsOfAWithdrawalDoNotBindAnEarlierDeliveryOfAnotherSource`.
