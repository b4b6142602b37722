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
