# Undelivered webhook events were lost with the coordinators' state

- **Found by** two models testing the product.
- **Symptom.** After an outage of the webhook and a loss of state, the jobs were recovered and their events were never sent.
- **Cause.** Only the replicated record held the pending events.
- **Fix.** Once a delivery has failed, the job's marks hold its pending events, with their IDs, until they are delivered.
- **Considered.** Every event in a mark. Each job would then need one more mark after its last delivery, or each recovery would repeat all old events.
- **Cost.** Marks during an outage of the webhook. An event is still lost if the state is lost during its first delivery attempt.
- **Test.** `TestUndeliveredWebhookEventSurvivesAStateLoss`.
