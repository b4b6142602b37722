# Bug 137: a cut-off pool host's gateway ran beside the region's whole quota

- **Found by:** a model testing the product.
- **Symptom:** With more hosts than `max_vms`, a spare host replaced a gateway that still ran.
- **Cause:** A lost gateway occupied nothing, so that a restarted host would not stay idle.
- **Fix:** Hosts report their lease. The pool counts a lost host's gateway against `max_vms`, but not against the connected hosts, until that lease ends or a host joins at its address.
- **Cost:** In a region at its quota, a spare host replaces a dead one only when the lease ends. A coordinator that starts during the partition does not know the lost host.
- **Tests:** `TestGatewayOfALostHostHoldsTheQuotaUntilItsLeaseEnds`, `TestRestartedHostFreesTheQuotaOfItsPredecessor`.
