# Jobs of other source regions disappeared while a rented coordinator ran

- **Found by.** A model testing the product.
- **Symptom.** `job list` and `cluster spend` omitted them, and `job status` said that they did not exist.
- **Cause.** Commands asked only the coordinator, which knows one work store.
- **Fix.** The client adds the saved jobs of the other work stores, and answers from them for a job that the coordinator does not have.
- **Cost.** Those commands, and `cp`, read the other work stores while a coordinator runs.
- **Test.** `TestJobsOfOtherWorkStoresAreVisibleWhileACoordinatorRuns` in `test/cloud`.
