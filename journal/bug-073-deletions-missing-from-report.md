# Bug 73: `job report` omitted the deletions of earlier passes

- **Found by:** a model testing the product.
- **Symptom:** After a pause, a `--delete` job reported `DELETED 0`.
- **Cause:** The report joined only the last pass's manifest, which has no entry for a key that is already deleted.
- **Fix:** A job with several passes takes all `deleted` rows from its own receipts, after the other rows. Merging them into the manifest's rows would
  need the manifest in key order, which it is not.
- **Cost:** Such a report reads the job's receipts once more.
- **Test:** `TestReportHasTheDeletionsOfEveryPass`.
- **Second reader** (a model). The versitygw copy of the script differs only in its server: it fails on 36b45491, and passes now, also as a control.
