# Bug 96: one faulty key paused every job

- **Found by** a model testing the product.
- **Symptom.** A copy with a snapshot paused every `--delete` job. A key that always got status 500 was an outage, and no job could end.
- **Cause.** A refused deletion ended its whole task. One request's timeout counted as an outage of the store.
- **Fix.** A copy that cannot be deleted is kept as `removed_at_source`, with a warning; a denial counts as such if another name may be deleted. A key fails by name if its retries end with status 500 twice while a probe succeeds after each round. More than 16 keys in a row remain an outage.
- **Failed first.** A plain PUT as the probe took an outage of the multipart API for a fault of its keys, and deletions were not covered.
  The probe now uses the failing operation, and a key is retried for `--retry-for`, up to 10 minutes.
- **Cost.** A faulty key takes at least 40 s to fail. A sentinel that cannot be withdrawn still pauses the job, and so does status 500 for the metadata request of one key.
- **Tests.** `TestCopyThatCannotBeDeletedIsKeptAndNamed`, `TestKeyThatAlwaysGetsStatus500FailsByName`, `TestStatus500IsAKeyFaultOnlyIfItsOperationWorksForOthers`, `TestFaultOfOneKeyIsRetriedForTheOutageTimeoutOfItsJob`.
- **Second reader** (a model). `TestKeyThatAlwaysGetsStatus500FailsByName` fails if status 500 is always an outage.
