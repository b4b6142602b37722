# Bug 85: four wrong answers of the planner

- **Found by:** a model testing the product.
- **Symptom:** An unused region that boots slowly delayed a job and got its deadline refused. A higher cap gave a slower plan. A refusal across months
  stated a cap that was refused. `--reserve 0` accepted a floor that the boots made impossible.
- **Cause:** The first two: plans were compared only with any VMs or with no further VM, and the longest boot of the profile applied to all. The
  third: a refusal of an infeasible floor kept one billing period. The fourth: the bare model ignored boots.
- **Fix:** Plans are also solved without the regions that boot longest, for each boot time that could save 3% of the duration or meet a deadline. A
  refusal takes the periods of the fastest plan. Boots count against every floor.
- **Cost:** Short jobs need one more solve per distinct boot time.
- **Test:** The four tests of `internal/plan/quote/boot_times_test.go`.
