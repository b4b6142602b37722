# Bug 503: an assignment grew with the number of jobs, until every gateway died at its start

- **Found by** models testing the product.
- **Symptom.** With 150 queued jobs to 24 destinations, or after 130 refused ones, each gateway exited at the end of its first lease.
- **Cause.** The assignment named every unfinished job, and for each destination every job since the last done one. A gateway has 64 KiB of allowance until it has read
  its first grant, which is in the same directive.
- **Rule.** Each list has a bound, all bounds hold at once, and an omission never makes an owner record stale.

| Part | Bound | Beyond it |
|---|---|---|
| Spec, without filters | 16 KiB, as before | The submit is rejected |
| Unfinished jobs | The oldest 256 that may have claimed. A queued job claims after the assignment, like one that is submitted later | The history starts before the first omitted job, so its records count as live |
| A root's history | The last done job, the job itself and two later admitted ones. Identities of admitted jobs are never deleted | |
| Enclosing jobs | 4 KiB | The submit is rejected |
| Ended jobs, also those of other work stores | What is left of 36 KiB, and at least about 200 each | The history starts later. An older record of another work store counts as live |
| First topology, with the fenced gateways | What is left of 36 KiB | It follows in the next directive, which the grant pays for |

Sizing the allowance from the assignment was not built: the account opens before the assignment exists, and quotes would depend on the queue.
Hashes of 8 bytes instead of IDs would only have moved the threshold.

- **Cost.** One round trip for a gateway whose topology is deferred. With over 256 started and unfinished jobs, the leftover record of a job that ended over 1,024 jobs ago can block its root, with the usual message.
- **Tests.** `TestAssignmentFitsItsBoundWithAllMaximaAtOnce` (32 destinations; 10,000 queued, 10,000 paused and 50,000 finished jobs), `TestTopologyThatDoesNotFitBesideTheAssignmentFollowsTheGrant` (400 gateways),
  `TestClaimOfAnUnlistedUnfinishedJobIsNotStale`, `TestAssignmentNamesNoQueuedJob`, `TestJobWhoseEnclosingJobsExceedTheirBoundIsRefused`.
