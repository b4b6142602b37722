# Of 100 sentinels in one directory, 64 stayed visible while it changed

- **Found by:** A model testing the product.
- **Symptom:** A second job replaced data that sorts after the sentinels, and withdrew only some of them.
- **Cause:** A checkpoint carries at most 64 open sentinels. Beyond that they were released at once, knowing only the keys before
  them.
- **Fix:** They stay open in compressed batches in memory, and are released when the listing leaves their directory. A checkpoint
  that lacks them is marked, and a listing that would resume from it starts another pass.
- **Rejected:** Always withdrawing the early ones: every unchanged rerun would send them. A higher limit: it only moves the
  failure, and enlarges each commit.
- **Cost:** Memory for each open sentinel, and a new listing if one is interrupted in such a directory.
- **Test:** `TestAllOfManySentinelsFollowAChangeAfterThem`.
