# Bug 22: an older cluster dropped the options of a new client

- **Found by:** a model testing the product.
- **Symptom:** On a cluster of `c4617ce`, `--existing skip` and `--destination-filter` had no effect: a partner's file was replaced and excluded data
  was sent.
- **Cause:** That release ignores unknown protobuf fields, and only gateways and hosts compared wire versions.
- **Fix:** `/healthz` states the wire version. Before each attempt to submit or resume, the client reads it from the coordinator that it is about to
  call, and exits with 2 on a difference. The other calls still work, so that old jobs can be paused with the new binary.
- **Cost:** One round trip per submit or resume. A new client starts no job on a cluster of `36b45491` either.
- **Test:** `TestClusterOfAnotherReleaseStartsNoJobButCanPauseOne`.
