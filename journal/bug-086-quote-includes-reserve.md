# Bug 86: a job's quote included a VM that was never rented

- **Found by:** a model testing the product.
- **Symptom:** With an hour of minimum billing, `job status` quoted $4.60 for a job that `plan` and the bill put at $3.07.
- **Cause:** The margin for a cleanup was added to the spend that the planner is given, and reported as the prior cost.
- **Fix:** The admitted plan's prior cost is the spend without that margin.
- **Cost:** None.
- **Test:** `TestJobsQuoteOmitsTheMarginForItsCleanup`.
