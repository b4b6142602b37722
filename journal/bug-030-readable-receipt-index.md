# Bug 30: the index of the receipts showed private keys

- **Found by** a model testing the product.
- **Symptom.** After a job with private files, a job with only public ones created `.hopcopy/index/` with mode 755. It holds the first and last key of each run.
- **Cause.** A job restricted the metadata by its own objects alone, although the index and merged files describe those of earlier jobs.
- **Fix.** Each gateway also closes the derived directories to every class of users that `receipts/` excludes. That repairs an index that is already exposed.
- **Cost.** One `stat` for each gateway.
- **Test.** `TestPublicJobKeepsTheRestrictionOfEarlierReceipts`.
