# Bug 540: each failed request for a standby cost a whole lifetime

- **Found by** a model testing the product.
- **Symptom.** After 90 s of status 503, a job had spent $18.96 against an invoice of $0.12.
- **Cause.** The provider may still create a VM that it has not confirmed, so its payment was never credited.
- **Fix.** The coordinator waits for the minute that a listing may lag, deletes the name again, and credits the unused time to the next standby.
  Repeating the request with the same client token was rejected on paper: the failed attempt has already deleted that name. See [the rule](metered-spend.md).
- **Cost.** After such a failure, the next standby starts a minute later.
- **Test.** `TestPaymentForAnUnconfirmedStandbyPaysForTheNextOne`.
