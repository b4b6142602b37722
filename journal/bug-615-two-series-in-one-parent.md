# Bug 615: two series in one parent share their records

- **Found by** a model's test of the product.
- **Symptom.** `out/ghent-42` was refused for the withdrawal at `out/seoul-41`, and an exchange of their filters passed.
- **Cause.** A new destination continued its newest sibling, whatever the name.
- **Fix.** It continues its own series first. See [the rule](recipient-records.md).
- **Cost.** One more index entry for each delivery.
- **Test.** `TestEachSeriesInAParentContinuesItsOwnRecords`.
