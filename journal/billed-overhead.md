# Billed bytes over payload

## Problem

The target is 0.2% at a mean object size of 1.1 MB. It was met only from scale 0.03. A chunk holds at most 20 ms of a
VM's egress, so it has 128 KiB at scales 0.008 and 0.01, and 0.2% is 262 B. **The target is still missed there.**

Runs are `bench/mainjob -scenario overhead -content synthetic`, one each.

## Causes

Bytes per 128 KiB and hop, from temporary counters in a 1 GB job at scale 0.01. "Before" follows from the earlier formats.

| Cause | Before | Now | Change |
|---|---|---|---|
| Index: key 43, digest 32, version 12, other fields, and the records of packed objects | 124 | 124 | |
| Four fragment headers and their tags | 128 | 73 | A 4-byte header tag, and no content tag where all content is opaque |
| Control traffic (25 in a 3 GB job) | 44 | 44 | |
| Seal | 39 | 39 | |
| Acknowledgement | 47 | 30 | An empty reply is a tag alone |
| TLS records of the control connection | 28 | 28 | |
| Credit, release, confirmation and fragment reports | 28 | 20 | 32-bit lanes; a report is one byte |
| Route header and trailer | 27 | 15 | 32-bit lanes; no origin on the first hop |
| Completions and receipts | 15 | 15 | |
| Handshakes and heartbeats between gateways | 6 | 6 | |

Handshakes were a suspect, and are negligible. At scale 0.008 and 1.5 GB, the total went from 0.362% to 0.293%.
The index, the seal, control traffic and completions leave about 60 B of the 262. The index cannot refer to an earlier
one, because [any gateway commits any chunk](stateless-destinations.md).

## Larger chunks

With 30 ms, those scales get 256 KiB. That gave 0.257% with the old framing and 0.191% with the new one, or 0.197% on
directories. It was not adopted, because every hop stores a whole chunk. Seconds above a plan of 8 s, for
`-regions random` on the 40-region profile at scale 0.008, alternately on 8 cores of an idle AMD EPYC VM:

| Chunk | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| **128 KiB** | 2.05, 2.01, 1.98 | 1.86, 1.95, 1.77 | 2.65, 2.61, 2.61 | 2.33, 2.39, 2.40 |
| 256 KiB | 2.46, 2.22, 2.23 | 4.10, 2.31, 3.26 | 2.96, 2.93, 2.75 | 2.80, 2.80, 3.09 |
| 256 KiB, with segments from 4 instead of 8 chunks | 2.45, 2.58, 2.27 | 3.81, 3.59, 2.55 | 2.79, 2.99, 2.93 | 2.83, 2.90, 2.93 |

The emulator lagged in 12 of these runs. A 60 s job would lose 0.4-2.3% of its rate to save 0.1% of its bytes.

Rounding a stripe's width down to a power of two gives fewer fragments that arrive as soon. It saved nothing here
(0.190% against 0.191%), because these sessions have 10 and 17 connections, and was removed.

## Several parts per chunk

Shorter fields cannot reach the target. On paper, from the table of causes, a 64-bit part digest and packed index
integers (31 B), shorter fragment headers and one tag less (24), a shorter seal (13), batched acknowledgements (38) and an
implied lane (4) leave 266 of the 376 B. A dictionary of keys needs state in each destination or session. Neither was built.

In commits 071df95 and d383b1b, up to four consecutive parts share a chunk of at most 512 KiB, with one record, seal and acknowledgement. A further
part adds only its digest and fragments. The part size and the stored formats are unchanged. The leader sets the count for each
lease: one more part for every 2 s of distance from the start, from the end and from the in-flight limit.

The guess was that small chunks in the ramp and the tail would hide the latency of large ones. **That was wrong for plans
that forward** (commit 071df95). `-regions random -duration 60s -content synthetic` on the 40-region profile, on 4 cores of a
shared AMD EPYC VM, in seconds from submit to done:

| Parts per chunk | Seed 2, scale 0.008 | Seed 3, scale 0.0055 |
|---|---|---|
| One | 62.06* | 60.86, 60.82*, 60.78, 60.87* |
| Several in every plan | 63.17* | 61.83 |
| Several in direct plans only | Not run | 60.79*, 60.49, 60.64 |

The emulator lagged in the runs marked *. With seed 3, 0.85 s was lost between seconds 6 and 12, while the chunks grew, and
later arrivals were about 0.7% lower. The likely cause is that a saturated link after a relay idles when the relay starts to
store more, and never catches up. The later loss may grow with the job, so long jobs get no exception. The run of 60.79 s
was billed 1.3% more than the others; the cause was not found.

Direct plans, `-scenario overhead -scale 0.008`, one run of each version:

| Job | Overhead before | After | Seconds before | After |
|---|---|---|---|---|
| 3 GB, built-in profile, seed 1 | 0.284% | 0.170% | 113.32 | 113.09 |
| 1 GB, 40 regions, `-regions random -seed 1` | 0.303% | 0.196% | 34.16 | 34.12 |
| Seed 2 | 0.303% | 0.200% | 35.63 | 35.74 |
| Seed 3 | 0.333% | 0.235% | 59.79 | 59.92 |

The fault schedules' jobs are short and mostly use relays, so seeds 1 to 112 were run against a build that always sets two to four
parts per chunk. All passed.

**It was reverted.** Restricted to direct plans, it improved the overhead benchmark, which forces direct routes, and not the
main job, which forwards. It saved about 0.12% of the bytes of VMs below 0.2 Gbps, for a second path through the source and
the destination that the default fault schedules probably never reach. A 10 Gbps VM has 4 MiB chunks and 0.03% without it.
