# Bug 486: a nested `.hopcopy/` passes all filters

- **Found by** models that tested the product on real processes.
- **Symptom.** A partner got the restored copy of an excluded file, and receipts with the names and checksums of excluded keys.
- **Cause.** The listing omitted a fixed list of transient names, and no glob matches what a record contains.
- **Fix.** [Only a destination that gets every key](partner-allowlists.md) gets such files, and never the restored or displaced copies.
- **Cost.** A job with a glob, a file list or a filter no longer copies nested receipts. The job's own receipts cover those objects.
- **Test.** `TestNestedRecordsReachOnlyADestinationThatGetsEveryKey`. `TestKeyThatTheListingSkipsDoesNotCountAsRemoved`. `TestVerifyTreatsTheCopiedReceiptsOfAnotherStoreAsData` removes its key instead of excluding it. `TestNoSelectionOrLinkReadsTheWorkFiles` now expects its job with a glob to succeed without a work file, where it failed.
