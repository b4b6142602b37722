# Bug 175: a coordinator with a stalled disk kept its vote

- **Found by:** a model testing the product.
- **Symptom:** With one follower's disk frozen for 50 s, a restart of the other follower left no leader.
- **Cause:** Only a peer that did not answer was evicted, and its status call touches no disk.
- **Fix:** A voter that lacks a commit, and whose stored index does not advance for the eviction timeout, is evicted too. A disk that stalls while
  nothing is committed shows only at the next commit.
- **Cost:** None.
- **Test:** `TestFollowerWithAStalledDiskLosesItsVote`.
