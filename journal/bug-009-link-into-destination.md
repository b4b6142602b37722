# `--delete` removed a source object that a link reached in the destination

- **Found by:** A model testing the product.
- **Symptom:** A delivered directory was replaced by a link to its copy. `cp --copy-links --delete` deleted the copy, which was
  the last one.
- **Cause:** Only the arguments were checked for nesting.
- **Fix:** With `--copy-links`, the listing resolves each selected key and fails the job if a directory above it has this job's
  `owner.json`. Nothing is deleted before the listing ends.
- **Rejected:** Comparing paths: a destination on another host may have the same path, and a second mount has another. Failing
  only the link: its target may precede it in key order, and would already count as removed.
- **Cost:** One more `lstat` for each key with `--copy-links`. A dry run writes no owner record, so it does not find such a link.
- **Test:** `TestLinkIntoTheDestinationFailsTheJobBeforeAnyDeletion`.
