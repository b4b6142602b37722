# Bug 481: the check of a partner lapses after 128 jobs

- **Found by** a model's reading of the code, and then its test.
- **Symptom.** A restricted partner could move to another destination with another filter.
- **Cause.** Batches of finished jobs had no key for a partner's name.
- **Fix.** The index covers all batches, and follows a name to any source. See [the rule](recipient-records.md).
- **Cost.** A restore decodes every batch. One name for two deliveries with different filters is refused at a new destination.
- **Test.** `TestRecordOfAPartnerOutlivesItsBatchedJob`; `TestPartnersThatAnEarlierReleaseRestrictedStayBound` with the records of `6294ea30`.
