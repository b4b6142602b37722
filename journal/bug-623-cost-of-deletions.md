# Bug 623: a withdrawal paused at its stated cap, and could not pay for its cancel

- **Found by** a model testing the product: 2,700 deletions in a bucket with 75 to 225 ms per request.
- **Symptom.** The job paused after about 1,800 deletions at the cap that its refusal had named. Its cancel left the owner record, and the status called a report exact that had every copy as `excluded`. The fix of [497](bug-497-canceled-deletion.md) gave those rows a cause, but needs the cleanup that this job could not pay for.
- **Cause.** A deletion's demand has its request fees and no payload, so the plan had no VM time for it. The reserve for a cancel was one short lease.
- **Fix.** As for [other unknown costs](unknown-costs.md), both get an upper bound from the measured latency (`funding/deletions.go`). The cap must cover one VM in each endpoint region for ten sequential requests per 64 deletions. The reserve also covers the revocation of the deletions in flight, and a lookup of each remaining key. A request counts twice the shortest one, which is what gateways report. The job's record keeps that latency for the cap that a pause states. The status now says that the report "lists each key".
- **Tests.** `TestStatedCapPaysForDeletionsInASlowBucket` and `TestWithdrawalThatExhaustsItsCapCanPayForItsCancel`, with real gateways in virtual time. The second also fails with only the higher cap and without the reserve.

| The script's 2,700 deletions, one run each | Stated cap | Spent |
|---|---|---|
| Before, Azure | $0.045 | Paused after 1,748 |
| Azure | $0.179 | $0.062 |
| Cloud Storage | $0.166 | $0.060 |
| S3 | $0.188 | $0.086 |

**Cost.** The lowest accepted cap of such a job is two to three times its spend, so some caps that sufficed are refused. The bound assumes that segments delete one after another, so it is looser where they overlap. Buckets below 12 ms report no latency, and add only the fees of the cleanup.

**Not done.** The quoted time and the admission of a deadline omit the deletions. A store that slows down after the listing can still pause the job, and jobs that delete nothing have their former reserve. The finder saw one pause each of a `--deliver-once` copy and a `--supplier` job; neither was examined.
