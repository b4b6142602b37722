# Bug 59: a short error of the token service paused the job

- **Found by** a model testing the product.
- **Symptom.** Status 503 for 1 s paused a job, and at submit gave exit code 2.
- **Cause.** Every error of a token service was permanent.
- **Fix.** Network errors, throttling and status 5xx of STS, Google and Microsoft are retried for 10 s, and are then an outage. An unreachable metadata service or a missing login stays permanent.
- **Cost.** A wrong token endpoint is reported after 10 s.
- **Tests.** `TestOnlyTransientErrorsOfATokenServiceAreRetried`. `TestOnlyTransientErrorsOfTheTokenServiceAreAnOutage` covers Microsoft's service through a stub transport, and fails without the fix.
