# Bug 512: a rented coordinator kept every finished job, and a watch renewed credentials for each job

- **Found by** a model's reading, and by the benchmark of a week, which collapsed under a backlog of 30 jobs.
- **Cause.** Finished jobs never left the machine of a rented coordinator, so each flush, launch and new standby handled all of them. Its supervisor listed all of them every second.
  Every command that read the saved jobs, and every stop, matched them with the limit records in quadratic time. A watch sent one request for each job and location every 2 s.
- **Fix** ([the rule](growth-bounds.md)). A rented coordinator [batches finished jobs](finished-jobs.md) too. A job that has paid for a coordinator of the present rental stays, or a later job would pay again.
  The supervisor, and a submit without a monthly budget, list only the jobs in the machine. Saved jobs are matched by ID. One request renews a location's credential for all jobs of a watch, at most once a second.
- **Cost.** A renewed credential can take 3 s instead of 2 s to reach the leader. The request has a new field.
- **Remains.** These are still linear in the finished jobs: a stop saves all statuses, a command without a coordinator reads all limit records, and `job list` and a submit under a monthly budget fetch all jobs.
  The benchmark was not repeated, and no rented cluster was run with a year of jobs.
- **Tests.** `TestRentedCoordinatorBatchesFinishedJobsButItsPayer`, `TestListOfRecentJobsOmitsTheBatches`, `TestJobsOfAWatchShareTheRenewalsOfALocation`, `TestOneRequestRenewsTheCredentialOfOtherActiveJobs`.
