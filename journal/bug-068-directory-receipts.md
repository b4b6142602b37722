# The receipts of directories were never retired

- **Found by:** A model testing the product.
- **Symptom:** `--delete` kept empty directories and bucket markers, a later file of that name always failed, and `verify` failed
  on an exact copy.
- **Cause:** `coversObject` excluded directories, because a listing omits one that has entries.
- **Fix:** A directory counts as removed if the listing has no key at or below it. `--delete` removes it with `rmdir`, and forgets
  the receipt of one that still has entries.
- **Cost:** None.
- **Test:** `TestDeleteRemovesDirectoriesThatWereDeliveredEmpty`.
- **Second reader** (a model). The first versitygw copy of the script did not set up, because versitygw reports its region. The copy that declares that region has the same assertions: it fails on 36b45491, and passes now, also as a control.
- **Regression:** A model testing the fix found that `--delete` removed a directory whose source held only excluded files. The
  listing now looks up each absent directory of a directory source. `TestDeleteKeepsADirectoryThatHoldsOnlyExcludedFiles` shows it.
- **Second reader:** Another model checked the replacement of the script `removed-directory-marker.py`. It has the same keys and
  assertions. It uses versitygw, because `--delete` is refused on MinIO, and gives both locations of that server one region.
