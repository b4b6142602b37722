# Bug 106: a replacement with a live follower's ID stopped the cluster

- **Found by:** a model testing the product.
- **Symptom:** With one coordinator lost, a replacement that had a copied `HOPCOPY_ID` left the two healthy ones without a leader.
- **Cause:** The leader removed the voter with that ID without asking whether it was alive.
- **Fix:** The leader first asks the configured address of that ID, and requires the answer that it has no replica. The replacement logs the
  rejection.
- **Cost:** One more round trip per join, and a field in the member status.
- **Test:** `TestJoinWithTheIDOfARunningMemberIsRejected`.
