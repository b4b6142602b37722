# Bug 611: a job from another source hides a partner's filter

- **Found by** a model's test of the product.
- **Symptom.** After a job from `reports` with `+ **`, a restricted partner got all keys of `latest` at a new destination.
- **Cause.** The fix of 481 compared only the name's newest delivery, from any source.
- **Fix.** The last delivery from the same source counts, then that from its series. For a new source, each current restriction counts. The search for an adopted filter had the same mistake. See [the rule](recipient-records.md).
- **Cost.** The index keeps one entry for each source of a location.
- **Test.** `TestPartnerIsCheckedAgainstItsLastDeliveryFromTheSameSource`.
