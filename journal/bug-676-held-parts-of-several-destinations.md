# Bugs 676 and 677, open: each destination of a region holds its own copy of a part

- **Found by** a model's test of [the fix of 505](bug-505-held-parts-exceed-the-buffer.md).
- **676.** Eight Azure destinations in one region took over 2.8 GiB with a buffer of 1 GiB, because each may hold one oversized part. 6294ea30 has it too.
- **677, a cost of that fix.** With five such destinations and default buffers, each has room for one part, so its transfer and its upload never overlap.
  An S3 destination of the same job got 0.046 to 0.053 Gbps, against 0.082 to 0.091 on 6294ea30, in three runs each. The fix stays, because memory had no bound before it.
- **Options, not built.** One semaphore for the gateway would deadlock, because a part reserves at its destinations in turn. One buffer for each part, shared by them, would close both.
- **Tests.** The scripts of 676 and 677.
