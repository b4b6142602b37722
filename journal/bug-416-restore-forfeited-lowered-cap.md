# Bug 416: a restore of the work store forfeited only a lowered cap

- **Found by:** a model testing the product.
- **Symptom:** In a backup, the monthly budget had lowered a paused job's cap from $1.30 to $0.20. After the restore only $0.20 counted as
  spent. The same `cp` restored the cap, and the job was billed $1.44 in total.
- **Cause:** The restore withheld the cap in force, although a resume since the backup could have undone the lowering.
- **Fix:** It withholds the cap before the lowering. Once that amount is forfeited, the cap rises to cover it.
- **Cost:** That larger amount counts against the monthly budget. Until a running job's gateways confirm or lose its records,
  `committed_usd` can be above the lowered cap, but not above the user's. The forfeit can exceed the budget: `--max-cost 1000` under a budget of $10
  counts $1000, which blocks other jobs for that month unless the budget is raised above it. The budget is no safe bound for the forfeit, because it is
  a coordinator setting that may have been higher or absent since the backup.
- **Test:** `TestRestoredWorkStoreForfeitsTheCapThatTheMonthlyBudgetHadLowered`, `TestGatewaysThatConfirmARestoredWorkStoreKeepTheLoweredCap`.
