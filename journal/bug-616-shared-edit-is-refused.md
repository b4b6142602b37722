# Bug 616: the same edit of two equal filters is refused

- **Found by** a model's test of the product.
- **Symptom.** Two partners with separate jobs changed `+ S1/` to `+ S2/`, and the second job failed.
- **Cause.** The index had only the other partner's last filter.
- **Fix.** It keeps both sides of the last change. Following an edit is no adoption if both had the old filter at the same time. See [the rule](recipient-records.md).
- **Cost.** Up to three entries for each location instead of one.
- **Test.** `TestRecipientsWithEqualFiltersMayMakeTheSameEdit`.
