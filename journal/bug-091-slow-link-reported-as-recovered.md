# A link that stayed slow was reported as recovered

- **Found by** a model testing the product.
- **Symptom.** A link at a tenth of its rate had six `link_recovered` events in 90 s. After each, the status named a fault or a store as the bottleneck.
- **Cause.** A slow link that keeps up with its lowered plan for one window, or goes unobserved, is tried at its full rate again. That trial was reported as a recovery.
- **Fix.** The trial has its own event, `link_retried`, and the link stays marked. It has recovered once it delivers half its rate, or carries its plan for ten windows.
- **Considered.** Requiring several windows before a trial. Every real recovery would then take that much longer.
- **Cost.** None. Healthy links that large segments make look slow (see [segment size](segment-size.md)) are not addressed.
- **Test.** `TestLinkIsReportedAsRecoveredOnlyOnceItDeliversAgain`.
