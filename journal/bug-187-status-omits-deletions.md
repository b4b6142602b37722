# Bug 187: a resumed `--delete` job's status showed no removed objects

- **Found by:** a model testing the product.
- **Symptom:** After a pause, `job report` said `DELETED 2`, and `job status` had no "Removed" line.
- **Cause:** The counts are those of the last listing, which no longer finds the keys that an earlier pass deleted.
- **Fix:** A later pass asks each destination for the `deleted` receipts of its own job, and counts them in its first segment.
- **Considered:** Adding the counts of the previous listing. Keys that it had not deleted yet would count twice.
- **Cost:** One call per destination and later pass, which reads the job's retired receipts.
- **Test:** `TestReportHasTheDeletionsOfEveryPass`.
