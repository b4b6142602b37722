# Bug 27: `client.pem` could read and replace work files

- **Found by:** a model testing the product.
- **Symptom:** A glob, a file list or a followed link copied manifests and spend marks, and a destination that was a link replaced a spend mark.
- **Cause:** The coordinator compared path text, and tested the globs against one key. Only the CLI resolved links.
- **Fix:** The listing of a directory fails at a selected key below a `.hopcopy` that holds this job's spend marks. Each gateway repeats the
  coordinator's check of its locations with its own machine's links resolved. A work store inside a source bucket must be outside what the rules can
  select.
- **Cost:** A job from a bucket that contains the work store needs an `--exclude` for it, also with an unanchored `--include` or a file list.
- **Test:** `TestNoSelectionOrLinkReadsTheWorkFiles`, `TestLocationThatLinksIntoTheWorkStoreFails`, `TestWorkStoreInsideASourceBucketMustBeExcluded`.
