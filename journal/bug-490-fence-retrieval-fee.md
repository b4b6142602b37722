# Bug 490: a fence's copy passed no meter

- **Found by** a model testing the product.
- **Symptom.** A job under a cap of $0.005 ended `done` at $0.0003, after its fence had copied 400 MB of Glacier Instant Retrieval for $0.012.
- **Cause.** The copy of an object onto itself was declared as one write.
- **Fix.** `Requester.PayForCopy` admits the retrieval, the copy's minimum storage duration and, on Cloud Storage, the soft delete, before the first request.
  An attempt after one without a reply pays its retrieval again. Azure's fence copies nothing. A job that pauses for this fee has it in `required_cost_usd`. See [the rule](metered-spend.md).
- **Cost.** A gateway's loss during the replacement of a cold object can pause a job that had no slack for the fee.
- **Tests.** `TestFencePaysForItsCopyBeforeEachBilledAttempt`, `TestRequiredCostCoversAFeeThatBlocksADestinationGateway`.
