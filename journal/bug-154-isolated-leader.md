# Bug 154: a leader that no gateway could reach kept leading

- **Found by:** a model testing the product.
- **Symptom:** With only the links between the leader and the regions cut, a job lost 18 gateways and paused.
- **Cause:** A leader yielded only if it could not use the work store.
- **Fix:** A follower reports a source or destination gateway that has asked it for a leader for 6 s. A leader whose term is 10 s old then transfers
  leadership to that follower. Relays are left out, because they are untrusted.
- **Cost:** If each coordinator is cut off from some endpoint, leadership moves every 10 s or so. The gateways that were cut off may be lost before
  the transfer.
- **Test:** `TestLeaderThatNoGatewayReachesYieldsToAPeer`.
