# Bug 177: source hosts with different endpoints were not detected

- **Found by** a model testing the product.
- **Symptom.** After a pause, a new host listed a stale replica of the bucket, and `--delete` removed a valid copy.
- **Cause.** Every source bucket had the identity 0.
- **Fix.** If the job names no endpoint, the identity is a hash of the host's endpoint and account, and a different one pauses the job.
- **Cost.** Hosts must spell the endpoint alike. Such a job that runs during the upgrade pauses once.
- **Tests.** `TestSourceHostWithAnotherEndpointPausesTheJob`.
