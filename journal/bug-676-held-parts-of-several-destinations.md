# Bugs 676 and 677: each destination of a region held its own copy of a part

- **Found by** a model's test of [the fix of 505](bug-505-held-parts-exceed-the-buffer.md).
- **676.** Eight Azure destinations in one region took over 2.8 GiB with a buffer of 1 GiB, because each could hold one oversized part. 6294ea30 has it too.
- **677, a cost of that fix.** With five such destinations and default buffers, each had room for one part, so its transfer and its upload never overlapped.
  An S3 destination of the same job got 0.046 to 0.053 Gbps, against 0.082 to 0.091 on 6294ea30, in three runs each.
- **Cause.** The gateway's memory for whole parts was divided among its destinations, although they hold the same bytes.
- **Fix.** A gateway has one pool, with one buffer for each part. The first destination to receive a range copies it there, and the others compare its digest.
  A part reserves once for each region, in the order of the regions' names. The order of the destinations would deadlock: with destinations 1 and 3 in one region
  and 2 in another, a part for 1 and 2 and a part for 2 and 3 would each hold one region's pool and wait for the other's.
- **Result.** The case of 676 peaks at 1,143 MiB, and that of 677 moves 0.113 Gbps against a plan of 0.10, in one run each.
- **Cost.** A part keeps its memory until the slowest store of the region has it. A reservation takes one round trip for each region, instead of each destination.
- **Rejected.** One semaphore without shared buffers: a part would hold memory at its first destination while it waits for that of the second.
- **Tests.** `TestDestinationsOfAGatewayShareOneCopyOfAHeldPart`, the other tests of `held_parts_test.go`, and `TestHeldPartsReserveMemoryInTheOrderOfTheRegions`.
