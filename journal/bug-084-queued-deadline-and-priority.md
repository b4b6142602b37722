# A deadline job or a high-priority job waited behind ordinary jobs

- **Found by** a model testing the product.
- **Symptom.** With as many ordinary jobs as a region has VMs, a job with `--deadline 20s` or `--priority high` stayed `listing` without a VM, and was not refused.
- **Cause.** An ordinary job always kept one VM per endpoint, and a floor was refused only if its competitor had a floor or a priority.
- **Fix.** A queued job with a floor is refused after the default retry time, or at its deadline if that is earlier. For a high-priority job, the newest ordinary jobs
  release all their VMs and queue, provided that it can then run.
- **Considered.** Refusing at once. The other jobs may be about to end.
- **Tried.** A first version let a dry run preempt a job at its stated cap, which then paused. It also ignored account-wide quotas, and failed for two waiting jobs. An independent check found all three.
  A job now gives way only if its slack is twice what the restart commits.
  The second version preempted for a job that still waited for the VMs of another high-priority job, or for an account-wide quota that jobs with a floor held.
  Those VMs now count as taken (`TestNoJobIsPreemptedForAHighPriorityJobThatCannotRun`).
- **Cost.** A preempted job pays for new VMs and another listing. A job with a distant deadline that used to wait for long jobs is now refused.
- **Tests.** `TestQueuedJobWithAFloorIsRefused`, `TestHighPriorityJobTakesTheLastVMsOfAnOrdinaryJob`,
  `TestHighPriorityJobsPreemptUnderEitherQuota`, `TestNeitherADryRunNorATightCapLeadsToAPreemption`.
