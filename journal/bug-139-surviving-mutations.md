# Four one-line mutations survived the tests

- **Found by** a model that mutated the code.
- **Symptom.** The tests passed without the checksum comparison of a multipart upload, the directory sync after a removal, the second check of tombstones,
  or the wait for a durable outcome before the finish tasks.
- **Cause.** Each line matters only in a narrow window that no test held open.
- **Fix.** Tests that hold each window open. The product is unchanged.
- **Cost.** None.
- **Tests.** `TestFinishTasksWaitUntilAMarkRecordsTheOutcome` covers the finish tasks. The others are beside the code, in `gateway/destination` and `store/local`.
