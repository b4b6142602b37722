# Bug 231: a crash during a pair's restart leaves no leader

- **Found by:** a model testing the product. **Given up,** with the proof below.
- **Symptom:** The third coordinator is gone, and the other two restart the group. If the one that leads that restart crashes before it has promoted its partner,
  both wait for the third. Nothing is lost.
- **Cause:** Each member dissolves a pair only once, before the restart, because the new group may commit with the third instead of the partner.
- **Tried:** An earlier change that let the pair restart again was undone, because two healthy coordinators then stayed without a leader.
- **Why one of two cases must wait:** Let A lead the restart, B be its partner and C the third. In one history A crashes before any promotion. In another, B dies, C returns,
  A and C commit, C dies, and A's disk is rolled back to the time of that crash. A and B then have the same disks in both histories, so they cannot restart in the first without
  losing commits in the second. The only alternative is to forbid A and C to commit until B is back, which stops two healthy coordinators after a single fault.
- **Test:** `TestKnownBug231PairWaitsForTheThirdAfterACrashDuringItsRestart`.
