# Bug 406: a job of one object changed a directory under its visible sentinel

- **Found by** a model testing the product.
- **Symptom.** `cp /run/sample.bam DESTINATION --publish-last DONE` replaced the file, and left the earlier `DONE` in place without a warning.
- **Cause.** A job finds the sentinels that it does not select in its listing, and that of one object has only that key.
- **Fix.** Such a job is rejected. The error names the equivalent with `--include`, which withdraws the sentinel.
- **Rejected.** Listing the parent: the credentials for one object need not permit that.
- **Cost.** A script that passes `--publish-last` with one object must change.
- **Test.** `TestSingleObjectIsRejectedWithSentinels`.
