# A link that stayed slow was reported as recovered

- **Found by** a model testing the product.
- **Symptom.** A link at a tenth of its rate had six `link_recovered` events in 90 s. After each, the status named a fault or a store as the bottleneck.
- **Cause.** A slow link that keeps up with its lowered plan for one window, or goes unobserved, is tried at its full rate again. That trial was reported as a recovery.
- **Fix.** The trial has its own event, `link_retried`, and the link stays marked. It has recovered once it delivers half its rate, or carries its plan for ten windows.
- **Considered.** Requiring several windows before a trial. Every real recovery would then take that much longer.
- **Cost.** None.
- **Given up,** after the attempt below. Healthy links are marked slow if their source VMs send far less than the profile says (`TestKnownBug091HealthyLinksAreMarkedSlowBehindSlowSourceVMs`).
  With relays, the simulator gives 1, 2 and 4 `link_slow` events at 40%, 20% and 10% of the VMs' rate, and none at 100%. Each link's counters equal those of a slow link.
  The false events with eight destinations in [segment size](segment-size.md) may have the same cause; that run was not repeated.
- **Tried and reverted.** A slowdown was reported as `vm_slow`, and not for its links, if all links of the senders fell short together. That removed the
  false events at 40%, 20% and 10%. But links that were really slow together were then no longer reported, and `TestSlowRelayRegionIsNotTriedLinkByLink`
  failed. Telling the two apart needs traffic on a link that the plan does not use.
- **Test.** `TestLinkIsReportedAsRecoveredOnlyOnceItDeliversAgain`.
- **Superseded** by [reports of a slow link](slow-link-reports.md).
