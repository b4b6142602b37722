# Undelivered webhook events were lost with the coordinators' state

- **Found by** two models testing the product.
- **Symptom.** After an outage of the webhook and a loss of state, the jobs were recovered and their events were never sent.
- **Cause.** Only the replicated record held the pending events.
- **Fix.** The job's marks hold its pending events, with their IDs, until they are delivered.
- **Tried.** Marking them only after a failed delivery, which saves a mark. A loss of state during the first attempt still lost the event.
- **Cost.** With a webhook, one more mark for each delivery. If that mark is not written, a loss of state repeats the event with the same ID.
- **Tests.** `TestUndeliveredWebhookEventSurvivesAStateLoss`, `TestWebhookEventSurvivesAStateLossDuringItsFirstDelivery`.
