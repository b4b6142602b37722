# No webhook event reported a lost rented coordinator or an early refusal

- **Found by.** A model testing the product.
- **Symptom.** An unattended `cp` that was refused before its rental, or whose coordinator died, sent nothing. A job kept only its last 64
  undelivered events. The manual said so.
- **Cause.** Only a coordinator posted events, and dropping the oldest was what bounded a job's record.
- **Fix.** The command saves those events in `rental.json` and posts them, and later commands repeat them in order until they are accepted. The
  event of a loss has a derived ID. No event is dropped: a job with 256 undelivered ones is not resumed, which bounds its record.
  Without a command, the coordinator's [standby](coordinator-successor.md) posts `coordinator_lost`, continues the jobs and deletes their VMs.
- **Rejected.** A prototype made each gateway post `paused` after 20 s without a coordinator, and ran against the fake cloud.
  It reported a destroyed coordinator, but nothing when all VMs were destroyed. When the coordinator was frozen for 40 s, it posted `paused` for a job that kept running and spending, and ended as `done`.
  A command avoids that false event by deleting the coordinator's VM first, which a gateway has no credentials for. If all VMs are gone, only a timer at the provider could post.
  That needs permissions beyond the documented ones on AWS and Google Cloud, and stores the webhook's secret URL there. So the loss of both VMs at once is still reported by the next command.
- **Cost.** Such a command waits up to 20 s for an unavailable webhook, and each later one makes one attempt. A job that has paused 256 times
  with a broken webhook needs it repaired or unset.
- **Test.** `TestMonthlyBudgetCoversAllSourceRegionsAndTheWebhookGetsEachOutcome`, `TestLaterCommandRepeatsAFailedDeletionAndTheLossIsReportedOnce`
  and `TestLaterCommandRepeatsARefusalThatTheWebhookHasMissed` in `test/cloud`, each of which fails without its part of the fix;
  `TestFullNotificationBacklogBlocksAResumeAndLosesNoEvent`. `TestJobFinishesAfterAFaultOfItsCoordinator` covers a loss without a command.
