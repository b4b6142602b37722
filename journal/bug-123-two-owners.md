# Bug 123: two jobs can own one destination

- **Found by** a model, in the limits that the manual and the journal record.
- **Symptom.** A second job is admitted if an enclosing directory denies access, if `owner.json` is deleted, or if two clusters share an authority and a work path.
- **Cause.** The owner record is the only evidence of another cluster's job, and the cluster ID is derived from those two settings.
- **Partly fixed.** An outage or an undecodable record at an ancestor no longer counts as no owner; see [bug 161](bug-161-nested-job-under-another-name.md).
  A claim that finds no record fences the writers of all other jobs, so the job of a deleted record publishes nothing more. A record is stale only if the
  coordinator lists its job as ended, or if it is older than that list, so a cluster with the same ID takes over nothing.
- **Cost.** One list request for each claim. An assignment carries up to 1,024 job IDs. After the loss of both the state and the work store, the records of
  unfinished jobs must be deleted by hand.
- **Tests.** `TestClaimFencesAJobWhoseOwnerRecordWasDeleted`, `TestRecentJobThatTheAssignmentLacksKeepsItsClaim`.

## Fixed: an unreadable directory, and a deleted record above the destination

- **Fix.** A job that reaches its destination can look up `.hopcopy` in each directory above it. If the record exists but cannot be read, or its lookup is denied, the job fails.
  A claim also fences the open writers of each enclosing directory or prefix that has no record, except those of the cluster's own jobs.
- **Cost.** One list request for each enclosing directory and claim. A finished delivery whose `.hopcopy` another user has made private blocks the jobs below it.
- **Tests.** `TestUnreadableOwnerRecordOfAnEnclosingDirectoryCounts`, `TestClaimFencesAnEnclosingJobWhoseOwnerRecordWasDeleted`.

## Given up

In a bucket, credentials that are limited to the destination's prefix get the same denial whether or not a record exists above it. Everything that such a job can read is then the
same with and without an outer job, unless that job has put a file of its own into the prefix, which would be an extra object in each delivered directory. Refusing the denial
refuses every grant that the manual tells a partner to give. `TestKnownBug123OwnerOfAnUnreadableAncestorInABucketIsMissed` shows it.

Continued in [conditional-bucket-writes.md](conditional-bucket-writes.md).
