# A destination that falls behind on small objects

## Problem

In [the main job with all 90 million objects](where-the-time-goes.md#all-90-million-objects), one of West's eight gateways was killed. The job fell from 4.7 to about 3.4 Gbps for 100 s, and then
to almost nothing for another 130 s. Two causes fed each other.

1. **A million reads per gateway.** The dead gateway's chunks were sent again, and some of their keys existed. One existing key made a writer read the next 64 keys *per write slot* before writing them,
   and a writer that has run for a while has 16,384 slots. West answered 9.6 million `HEAD` requests. A gateway had about 1,100 to 4,100 failed requests in all.
2. **Goroutines without a bound.** With two requests per object, the slower machines fell behind. Only their bytes bounded the chunks in progress, and each chunk of 2 MB starts 256 goroutines.
   At its memory limit of 3.4 GB, one gateway used 6.7 cores for 7,000 requests a second, instead of 2.5 for 15,000, and grew to 4.4 GB. It held 1.1 GB of chunks for a minute, so every
   source's segments stayed open and no source could start another. Three of West's gateways were replaced as stragglers.

The first guess was the leader's death, which came 35 s before the collapse. The gateways' counters showed no gap at that moment.

## Options

| For the goroutines | Outcome |
|---|---|
| Count a write's memory with its chunk's | Not built. The number of objects is known only after decryption, and a second acquisition of one semaphore can deadlock |
| A constant 16,384 | Tried on two gateways, neither of which fell behind. By arithmetic it leaves a full backlog at the memory limit |
| **One slot per 64 KiB of the destination's memory, and at least 4,096** | Built, for buckets only |

In one run, some gateways had a limit of 4,096, while a gateway of each destination was killed. Among those that fell behind, with 250 to 450 MB of chunks:

| Limit | Gateways | Goroutines | Stacks, MiB | Collector, CPU-s in 10 s | Cores | Requests a second |
|---|---|---|---|---|---|---|
| None | 3 | 16,000-37,000 | 181-955 | 3-7 | 3.2-5.1 | 16,000-20,000 |
| 4,096 | 2 | 9,000-17,000 | 84-275 | 0-2 | 2.4-4.4 | 16,000-20,000 |

For the reads, the quote allows one wasted write per 64 objects. A writer now reads 64 new keys for each write that it has wasted, and at least 65,536, as a new writer always did. That keeps the same bound.
Marking a resent chunk, so that only its keys are read, would remove the rest; it needs a change of the overlay's header, because a relay resends a sealed chunk.

[Each change by itself](where-the-time-goes.md#what-the-before-runs-showed): the fewer reads gained 1.41, 2.13 and 1.17 times, and the bound 0.75, 0.80 and 1.60 times. With both, the full job kept 4.2 Gbps after West's kill,
and its largest gateway had 3.9 GB. `TestChosenJob -objects 250000 -bytes 4096`, at 200 ms in virtual time, took 38.2 s with the bound and 37.8 s without.
