# Bug 516: streamed parts deadlocked after throttling

**Found by** a model's test: after 15 s of `503 SlowDown`, a job with streamed parts moved 0.07 of 2 Gbps, in bursts 30 s apart.

**Cause.** The throttle had one slot left. Its stream waited for a range, and the source's memory was full of the ranges of streams that waited for the slot.

**Fix.** By [the rule](streamed-parts.md#memory-slots-and-timeouts), a streamed request takes no slot, and the source lowers the number of open parts when a store fails them. The same case now moves 2.00 Gbps after the fault.

**Cost.** After a failure of all parts, their number doubles from one with each part's duration.

**Tests.** `TestStreamedRequestDoesNotWaitForASlot`, `TestOpenPartsFallToOneWhileTheStoreFailsThemAndThenDouble`.
