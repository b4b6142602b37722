# Listing in shards

## Problem

One gateway listed and compared the whole source in one ordered stream. Its CPU bounded a bucket at 14 CPU-seconds per
million keys, so 6 billion keys needed half a day on two cores, and no byte moves before the listing ends. Segments,
receipts, sentinels and deletions all assumed that one order.

## Design

A *shard* is a key range with its own checkpoint. A pass starts as one shard, so a small job takes the same code path.
`machine/shards` assigns, splits and reassigns shards, for the listing and for [the final check](sharded-check.md).

| Question | Choice | Not built |
|---|---|---|
| Segment indexes | Sparse and in key order: a split divides the rest of its shard's index range. Receipt files stay one sorted run | Renumbering at the end renames every file. A run per shard multiplies the runs that every later job merges |
| Uneven prefixes | An idle gateway makes a running task lower its own bound, to a key that it has not yet passed | Tasks that end after a fixed time discard their read-ahead each time |
| Split points | The previous job's receipts if there are any, and otherwise single-key probes of the source | Arithmetic midpoints mostly hit empty space |
| Bounds | Always a file of the source, so a deletion at a bound knows which directories remain | With arbitrary strings, that needs the neighbor's first key |
| Sentinels whose directory spans shards | Each shard exports its open directories. A merge task joins them, and writes into reserved index blocks | Bounds only outside such directories: one root sentinel would forbid every split |
| Refusals that need the whole listing: an empty source, filters that match nothing, aliases, mounts | The merge task, from the shards' summaries | In the coordinator, whose records would grow with the sentinels |
| VMs | Rented while the remaining work exceeds their boot time. The first leases take at most 5% of the unspent cap | |

A listing of under about a million keys is not split, and no shard is planned below 65,536 keys.

## What failed

- **The merge task superseded later shards.** An attempt used to supersede all files from its first index onward. The model
  test found the lost segments. A digest now has the attempt's index limit.
- **Eight gateways listed only 131,000 keys/s** in the first real run, 18 M keys in 137 s. There were four causes:
  - The [bisection within a task](parallel-listing.md) spent its requests on far ranges, which the next split gave away.
    65,000 keys took 10 s, at three times the requests.
  - A probe for a split point went through the ordinary listing, with a whole page and the probes of its order.
  - Each batch looked for `.hopcopy` in every ancestor of the shard's start.
  - The test server needed 10 ms of CPU time for a page.
- **A new leader released the listing's gateways**, because it had no rates yet. The simulation listed 14.25 M keys again,
  and now at most 0.5 M.
- **The report of a canceled job counted uncommitted segments** of all shards but the last. The model test found it.

## Ranges within a task

A task now starts its ranges just ahead of the consumer, at the stride of its last pages. Speed against a sequential
listing, in virtual time, over eight shapes of names:

| Policy | Shard of 600,000 keys | Unbounded, 5 M keys | Requests against sequential |
|---|---|---|---|
| Bisection, a split per page (`b480bf6a`) | | 66-92 | 1.4-2.0 |
| [Bisection with a budget of requests](listing-cost.md) | 3.6-9 | 23-102 | At most 1.1 |
| The same, with the shard's bound in the alphabets | 3.4-13 | | |
| **Stride** ("store/bucket: split a listing just ahead of its consumer") | 5-10 | 26-45 | 1.01-1.09 |

Longer ranges gain more: 18 to 21 times for a shard of 8,333 pages, and 66 to 104 times for 25,000 pages without a bound.
Refusing the splits above the budget broke the chain of ranges, and made the listing sequential. A short stream is slower than
with bisection, so a gateway runs up to eight tasks per core. A listing that is never split does not gain from those.

## Results

| Goal | Result |
|---|---|
| Eight gateways list a bucket 6 times as fast as one | **Missed: 2.3 to 2.6 times** for 27 M keys with two cores each, although the simulation meets it. See below |
| An unchanged rerun in a quarter of the time of `b480bf6a` | **Missed: 0.31** for 80 M objects. See below |
| A loss repeats at most 10 s of one shard | Met in the simulation, for a gateway and for the leader |
| 1% of 6 billion keys in 75 minutes | `TestWeeklyRun -weekly-keys 6000000000`, once: admitted after 1,197 s on 400 VMs, and copied after 3,185 s. A later run was done after 4,279 s, which meets the goal ([how](second-target-in-the-simulator.md#at-full-size)). The heap, with the simulator's, peaks at 1.2 GB, a commit at 537 kB, and the job's records at 87 MB, which a new leader restores in 13 s on a loaded host |
| A billion objects on real processes | The most that fit a disk of 78 GB was 280 M: 345 s, against 35.4 s for 28 M, so 0.98 times the time per object, once. **Memory is not flat:** the largest gateway grew from 373 to 528 MiB, and the coordinator from 106 to 486. The synthetic store checked each write. A job of 400 M paused when its files had reached 79 GB, of which 49 were the delivery record |

A dry run of 27 M keys from `bench/virtuals3`, with one core per source gateway and four for everything else, once each:

| Gateways | Keys/s | Use of their cores | Largest gateway |
|---|---|---|---|
| 1, stopped at 25.6 M keys | 108,700 | 79% | 3.7 GiB |
| 8 | 360,900 | 37% | 3.3 GiB |

Eight gateways listed 1.6 M keys in the first 16 s, and then about 500,000 a second. What they waited for has not been
established: the server, the destination's gateways and the coordinator shared the four cores.

50 M synthetic objects of 128 B on an idle 32-core AMD EPYC VM, with up to four gateways per region, alternately:

| Build | First copy, once | Unchanged reruns | Their listings | Their CPU-seconds | Largest gateway; coordinator |
|---|---|---|---|---|---|
| `b480bf6a` | 72.7 s | 44.2, 45.8, 46.0 s | 20.7, 21.1, 21.2 s | 211, 222, 224 | 379; 89 MiB |
| With both shardings | 43.6 s | 19.5, 17.4, 24.1 s | 13.3, 12.0, 16.9 s | 414, 377, 521 | 570; 98 MiB |

The rerun takes 1.9 times the CPU time, which alone is 13 s of 32 cores.

### On an idle machine

All on one 32-core AMD EPYC VM with nothing else running, alternately.

| Run | Each time, s | Against | Ratio |
|---|---|---|---|
| First copy of 80 M synthetic objects | 83, 82, 82 | `b480bf6a`: 109, 109, 107 | 0.75 |
| Its unchanged rerun | 22.6, 24.0, 22.8 | `b480bf6a`: 75.0, 73.6, 76.8 | 0.31 |
| The rerun's listing; its finish | 14.3, 15.6, 14.7; 8.3, 8.4, 8.1 | `b480bf6a`: 34.9, 32.2, 35.4; 40.2, 41.4, 41.4 | 0.42; 0.20 |
| `bench/scale -objects 27010000 -gateway-cores 2 list`, eight gateways | 42.7, 38.8, 36.6 | One gateway: 100.3, 97.6, 95.7 | 2.3 to 2.6 times as fast |

**The rerun is limited by the CPU, and its profile is flat.** The listing takes 3.4 µs per key over all processes: 18% to read receipts, 12% to write segments,
11% for the synthetic store's two listings, 14% for the collector, and 9% in system calls. A quarter of the old time needs a fifth less of all of it. Nothing was changed,
because a bucket's keys cost twice that in parsing alone.

**The bucket's listing is limited by round trips.** Eight gateways list only 1.5 M keys in their first 13 to 16 s, and then 1.35 M a second, against 0.43 M for one gateway.
A task must list 65,536 keys before it searches for split points, and the shards that follow have about 100,000 keys. By arithmetic, 128 such tasks at 150 ms a page run
only 1.6 ranges each, so they end before their read-ahead has grown; this was not traced. The guess that the earlier runs had starved the server was wrong: it had 16 idle cores here.
At these rates the main job's 90 M keys take about 80 s of 2.8 h, so the listing was left as it is.

## Memory

The 3.7 GiB above is mostly garbage. With eight tasks on one core, a heap profile showed 507 MB live, and the collector's
target implied up to 720 MiB: 65 to 90 MiB a task. The rest is `gcPercent` 400, under a limit of the buffer plus 64 MiB. The
buffer is about 3.6 GiB for 10 Gbps between buckets, and at most half of the machine's memory. The guess that a small VM needs
3.7 GiB too was wrong. Of the live heap, the pages of `rangelist` are 34%, and two kinds of buffers of `manifest.Entry` 31%.

The profile did show a defect: `listTaskMemory` allowed a task 64 MiB of the buffer, which is less than it uses. With a buffer
of 512 MiB the heap stayed at the limit, and the collector ran continuously. A task now needs 128 MiB.

The first 30 to 35 s of a dry run of 9 M keys, with one core for the gateway. Each pair ran at the same time on an AMD EPYC VM
with a load average above 60, so only the ratios of CPU time are meaningful:

| Buffer | Tasks, before; after | Peak RSS in MiB, before | After | CPU-seconds per million keys, before | After |
|---|---|---|---|---|---|
| 512 MiB, three pairs | 8; 4 | 607, 695, 604 | 608, 607, 606 | 26.1, 35.5, 26.5 | 17.8, 25.7, 12.9 |
| 256 MiB, one pair | 4; 2 | 353 | 353 | 21.2 | 12.9 |
| 128 MiB, once | 2; 2 | 225 | | | |
| Default, once each, not a pair | 8; 8 | 2,617 | 2,357 | | |
| Default, with 1 GiB as `MemTotal`, once | 8; 4 | | 609 | | |

Not changed: a large machine still fills its buffer with garbage, and a gateway always runs two tasks, so 128 MiB is exceeded
by about 100 MiB. Not measured: what fewer tasks cost a small gateway at 150 ms a page, and buffers under 128 MiB.

## Limits

- Duplicates within a job are found only within a shard, so content that two shards share is sent twice.
- The limit on hashing during the listing applies to each shard.
- A deletion that frees a name for a key of another shard takes another pass.
- A dry run to a directory is one shard.
