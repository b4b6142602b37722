# Bug 612: an unchanged filter is refused because of another source

- **Found by** a model's test of the product.
- **Symptom.** A partner's weekly delivery failed after a job from another source with another filter.
- **Cause.** That of [611](bug-611-other-source-hides-a-filter.md).
- **Fix.** That of 611. See [the rule](recipient-records.md).
- **Cost.** None.
- **Test.** `TestPartnerIsCheckedAgainstItsLastDeliveryFromTheSameSource`.
