# Bug 97: a canceled job into a subdirectory locked the parent

- **Found by** a model testing the product.
- **Symptom.** After a job into a subdirectory was canceled during its listing, every job into the parent failed with "belongs to another unfinished job".
- **Cause.** The inventory ceded every subdirectory with an owner record, also if its job had ended.
- **Fix.** The first listing ends such a claim as it does one of its own destination: it fences that job, writes its delivery record and deletes the owner record.
  It opens the subdirectory without following a link.
- **Rejected.** Ignoring the record in every pass: a job that started after the gateway's assignment also looks ended.
- **Cost.** None.
- **Tests.** `TestFirstListingEndsTheNestedClaimOfAnEndedJob`, `TestStoreBelowARootFollowsNoLinkToItself`.
