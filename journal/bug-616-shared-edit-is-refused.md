# Bug 616: the same edit of two equal filters is refused

- **Found by** a model's test of the product.
- **Symptom.** Two partners with separate jobs changed `+ S1/` to `+ S2/`, and the second job failed.
- **Cause.** The index had only the other partner's last filter.
- **Fix.** It keeps both sides of the last change. Following an edit is no adoption if both had the old filter at the same time. See [the rule](recipient-records.md).
- **Cost.** Up to three entries for each location instead of one.
- **Test.** `TestRecipientsWithEqualFiltersMayMakeTheSameEdit`.
- **A leak in the first version.** It never checked that the other partner had the old filter at the time of this one's last job, so a filter could shift after a temporary edit.
  That record is now required. Compaction drops older ones, so the edit needs a confirmation if the other partner's last job with the old filter came after this one's.
