# Bug 185: a delayed PUT of `owner.json` locks a finished destination (open)

- **Found by** a model testing the product.
- **Symptom.** Jobs of other clusters fail until the file is deleted.
- **Cause.** The job has deleted the record, so the condition of the first request holds again.
- **Options, none built.** Create the record through an upload, which completes only once. Ignoring a record whose job has finished is not enough: two clusters could both replace it, because the metadata API has no conditional replacement.
- **Test.** A script with a delaying proxy.
