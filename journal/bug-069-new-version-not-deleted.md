# `--delete` never removed a copy whose version alone had changed

- **Found by:** A model testing the product.
- **Symptom:** After a `cp -al` snapshot or a fence, the copies of removed keys stayed for ever.
- **Cause:** Any other version counted as a modification.
- **Fix:** The destination hashes such a copy, and deletes that version if it has the content of its receipt.
- **Cost:** One read of each such copy, which the quote omits and the cap covers. A rewrite with equal content is deleted too.
- **Test:** `TestDeleteComparesTheContentOfACopyWithANewVersion`. The edit in
  `TestObjectsRemovedAtTheSourceAreNamedUntilTheyAreDeleted` wrote the same bytes again, and now changes them.
- **Second reader:** Another model checked the change of `TestObjectsRemovedAtTheSourceAreNamedUntilTheyAreDeleted`. The old test was
  wrong: its "edit" wrote the same bytes again. The new edit has other bytes of the same size, and the assertions are the same.
