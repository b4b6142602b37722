# Bug 100: a lost reply to a deletion or to the marker paused the job

- **Found by** a model testing the product.
- **Symptom.** The repeated completion of the marker got `NoSuchUpload`, and a repeated Azure deletion 412. The job paused, or recorded a deleted copy as kept.
- **Cause.** Neither read the key again after the repeated request had failed.
- **Fix.** An absent key counts as deleted, and a marker with the expected content as written, unless the writer is fenced.
- **Cost.** One read after a failed deletion or completion.
- **Tests.** `TestLostReplyToADeletionOrTheMarkerIsASuccess`.
