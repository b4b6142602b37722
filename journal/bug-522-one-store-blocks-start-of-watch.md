# Bug 522: one partner's store blocks all partners when a watch starts

- **Found by** a model that started a watch while one bucket was down, and while one was deleted.
- **Symptom.** No partner got a run, even after the outage.
- **Cause.** The failure of the access check stayed in the spec, and the cluster rejected each submit for it. A failed region lookup ended the command.
- **Fix.** By [the rule](watch-start.md), a partner whose check fails gets its own jobs, without the stale failure. One without a region gets none until a repeated lookup, or an unfinished job, tells it.
- **Cost.** A store that has never answered now costs a failed job for each retry. One without a region costs a request each interval, and posts no event.
- **Tests.** `internal/watch/regions_test.go`, `TestWatchServesTheOtherPartnersOfAMissingBucket`.
