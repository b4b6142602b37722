# Bug 472: a part log above 32 MiB was read as empty

- **Found by** a model testing the product.
- **Symptom.** A file of more than 524,288 parts was sent to a directory again and again.
- **Cause.** The fix of bug 93 made `readFile` return an oversized file as empty, and the log used the limit of metadata files.
- **Fix.** By [the rule](errors-are-not-absence.md), `readFile` returns an error. The limit of a log is 16 records for each part of its upload, and at least 32 MiB. A larger log fails the key by name.
  Both stores now refuse to write a metadata file that they would not read.
- **Rejected.** No limit: another program could exhaust the gateway's memory through the staging directory.
- **Cost.** The completion holds about 200 bytes for each part, as before.
- **Tests.** `TestPartLogLimitFollowsThePartCount`, `TestOversizedMetadataIsNotWritten`.
