# An archived sentinel failed a job with `--archived skip`

- **Found by:** A model testing the product.
- **Symptom:** A file was added beside a delivered sentinel whose source was archived. The job withdrew the sentinel and failed to
  read it.
- **Cause:** The storage class was checked before the sentinel became needed again.
- **Fix:** It is withdrawn and deferred.
- **Cost:** The sentinel stays absent until its source is restored.
- **Test:** `TestSkippedArchivedSentinelIsWithdrawnAndDeferred`.
