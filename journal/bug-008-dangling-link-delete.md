# `--delete` removed the copies below a dangling link

- **Found by:** A model testing the product.
- **Symptom:** With `--copy-links --delete` and a glob or filter, a link whose target was unmounted or unreadable lost all copies
  below it, and the job was `done`.
- **Cause:** The failed key has no final `/`, so the rules classified it as a file and dropped it before it could become a failed
  prefix. A seek toward an anchored glob also skipped it.
- **Fix:** A key whose lookup fails is selected if the rules may include a key below it. An anchored glob without `**` selects nothing below its own depth.
  A seek stops before the bare name of a
  directory.
- **Rejected:** Treating every failed key as a directory: an unselected FIFO or socket would fail the job.
- **Cost:** A dangling link that a glob used to skip fails by name until it is excluded.
- **Test:** `TestDeleteKeepsCopiesBelowADanglingLink`, `TestSeekDoesNotSkipADanglingLinkToAnAncestor`.
