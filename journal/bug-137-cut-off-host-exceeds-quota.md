# Bug 137: a cut-off pool host's gateway runs beside the region's whole quota

- **Found by:** a model testing the product.
- **Symptom:** With more hosts than `max_vms`, a spare host replaces a gateway that still runs until its lease ends.
- **Cause:** A lost gateway occupies nothing, so that a restarted or spare host does not stay idle.
- **Tried and reverted:** Hosts reported their lease, and the pool counted a lost host's gateway against `max_vms` until that lease ended or a host joined at its address.
  Another model found the regression: in a region at its quota, one host crash stalled a job for 31 s instead of 3 s, and paused it with `--lease 3m`.
  `job pause` after a host's death took 46 s instead of 7 s. That broke the promise of a replacement within about 5 s.

## Given up

- **Why no fix is possible:** The coordinator cannot tell a dead host from a cut-off one. A power loss and a partition both end the stream by silence, and a killed process
  and a middlebox both reset the connection. Any rule that holds the quota for a cut-off host therefore also delays the replacement of a dead one.
- **Impact:** Only a region with more hosts than `max_vms` is affected. The gateway is fenced, and its lease and grant are already charged, so the cap holds.
- **Test:** `TestKnownBug137GatewayOfACutOffHostRunsBesideTheQuota`.
