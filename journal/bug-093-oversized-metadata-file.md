# Bug 93: an oversized metadata file exhausted the memory of its readers

- **Found by** a model testing the product.
- **Symptom.** After a receipt file was extended to 100 GB, `verify` and every gateway grew until they were killed. The job paid for each replacement.
- **Cause.** Both stores read metadata files without a limit.
- **Fix.** A file of more than 32 MiB is not read, and is returned as empty, as an archived one already is. Every decoder treats that as corruption.
  The saved state of a rented coordinator, in a work store, has no limit.
- **Rejected.** A new error, which each caller would have to map to its own handling of a corrupt file.
- **Cost.** None.
- **Tests.** `TestOversizedMetadataFileIsEmpty`, `TestOversizedMetadataFileIsEmptyAndNotDownloaded`.
