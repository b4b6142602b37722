# Bug 507: each list task compiled all filters again

- **Found by** models testing the product.
- **Symptom.** With 8 filters of 15,000 rules, a gateway took 11.6 GB under a limit of 3.7 GiB, and the leader 3.7 GB.
- **Cause.** Each of up to 32 list tasks compiled every rule twice, and a third time if it deleted. Each checkpoint had two counters for every rule, and the leader keeps one checkpoint for each shard.
- **Fix.** The tasks of a gateway share one `compare.Rules` ([the rule](growth-bounds.md)). Only the counters belong to a task, and the task limit includes them. A checkpoint encodes a run of zeros as one number.
  The script peaks at 2,333 MiB. Its control, with 15 rules, had peaked at 2,139 MiB on the old build.
- **Cost.** An older build discards counters in the new encoding, as it does those of any other release. After a downgrade in the middle of a listing, that job reports no match counts.
- **Remains.** A shard in which most rules match still has a counter for each.
- **Tests.** `TestListTasksShareTheCompiledFilters`, `TestCheckpointOfALargeFilterHoldsOnlyItsMatches`.
