# No webhook event reported a lost rented coordinator or an early refusal (partly fixed)

- **Found by.** A model testing the product.
- **Symptom.** An unattended `cp` that was refused before its rental, or whose coordinator died, sent nothing. The manual said so.
- **Cause.** Only a coordinator posted events.
- **Fix.** The command posts them. The event of a loss has a derived ID, and is repeated by later commands until it is accepted. Still open: nothing
  reports the loss while no command runs, because nothing else of the cluster runs then; an early refusal is retried for only 20 s; and a job keeps
  only its last 64 undelivered events.
- **Cost.** Such a command waits up to 20 s for an unavailable webhook.
- **Test.** `TestMonthlyBudgetCoversAllSourceRegionsAndTheWebhookGetsEachOutcome` and `TestLaterCommandRepeatsAFailedDeletionAndTheLossIsReportedOnce`
  in `test/cloud`.
