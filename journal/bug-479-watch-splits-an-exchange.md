# Bug 479: a watch splits a refused exchange until it passes

- **Found by** a model's test of the product.
- **Symptom.** The job with two exchanged filters failed. The watch retried each partner alone, and sent each the other's share.
- **Cause.** The check recognized an exchange only from the other destinations of the same job.
- **Fix.** Each job of a watch names the destinations that it omits, and the watch exits with 2 on `filter_change`. See [the rule](recipient-records.md).
- **Cost.** Those jobs carry all filters.
- **Test.** `TestJobForSomePartnersNamesTheOthers`, `TestRefusedFiltersEndTheWatchWithoutDividingThePartners`, and the omitted destinations in `TestRestrictedPartnerChangesItsFilterOnlyUnderTheSameNameAndDestination`.
