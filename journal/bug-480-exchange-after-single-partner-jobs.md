# Bug 480: an exchange passes after jobs for one partner each

- **Found by** a model's test of the product.
- **Symptom.** A plain `cp` with exchanged filters exited with 0.
- **Cause.** The other partners' filters came from the one job that the destination last had.
- **Fix.** They come from each recipient's own record. See [the rule](recipient-records.md).
- **Cost.** A partner that adopts the filter of one that the job lacks needs a confirmation.
- **Test.** The second history of `TestRestrictedPartnerChangesItsFilterOnlyUnderTheSameNameAndDestination`.
