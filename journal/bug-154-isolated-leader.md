# Bug 154: a leader that no gateway could reach kept leading

- **Found by:** a model testing the product.
- **Symptom:** With only the links between the leader and the regions cut, a job lost 18 gateways and paused.
- **Cause:** A leader yielded only if it could not use the work store.
- **Fix:** A follower reports a source or destination gateway that has asked it for a leader for 6 s. A leader whose term is 10 s old, and to which no such
  gateway has reported for 6 s, then transfers leadership to that follower. Relays are left out, because they are untrusted.
- **Tried:** Yielding for any one stranded gateway. A tester found that a partial partition then moved the leadership every 13 s, so that a job never paused
  and kept spending, and that healthy jobs lost their gateways.
- **Cost:** The gateways that were cut off may be lost before the transfer.
- **Open:** A leader that some endpoints reach keeps leading, although a follower may reach them all, and the jobs of the other endpoints pause.
  A fix needs each attached gateway to report which coordinators it reaches (`TestKnownBug154LeaderThatOneEndpointCannotReachKeepsLeading`).
- **Test:** `TestLeaderThatNoGatewayReachesYieldsToAPeer`.
