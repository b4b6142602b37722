# A job that was restored from a backup was fenced for good

- **Found by** a model testing the product.
- **Symptom.** After the coordinators and the work store were restored, a job that had since finished paused with "writer is fenced" at every `cp`, and blocked its destination.
- **Cause.** The job's own completion had revoked its pass. That error counted as a failure of the store, so the pass number never advanced.
- **Fix.** A scope that is revoked for all gateways is reported as lost state, and the job lists again in the next pass. If five more passes are revoked too, it fails and frees the destination.
- **Considered.** Ending the job at once. The `cp` that attached to it would then deliver nothing.
- **Cost.** None.
- **Test.** `TestRevokedPassIsReportedAsLostState`.
