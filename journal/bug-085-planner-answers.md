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

## Second report

- **Found by:** another model testing the fix.
- **Symptom:** With an unused region that boots in 600 s, `--deadline 12m` cost 57% more than `9m`. A refusal named 11m4s although 3m was accepted.
  With equal boot times, a later deadline also cost more once it left just enough time to boot further VMs.
- **Cause:** Shorter boot times were tried only if the longest made the deadline infeasible, and a refusal always counted the longest.
- **Fix:** A job with a floor takes the cheapest plan over all boot limits, including no further VM. A refusal takes its cap from the same limits,
  and its deadline from the limit that its plan needs.
- **Remains:** Boot times within 20% of each other share a limit, which bounds the number of solves. In 40 random five-region profiles with boots of
  30-300 s, no later deadline cost over 3% more.
- **Cost:** Up to two more solves per limit, for a job with a floor whose boot wait exceeds 3% of its transfer time.
- **Tests:** `TestLaterDeadlineCostsNoMore`, `TestSlowBootOfAnUnusedRegionChangesNoRefusal`.
