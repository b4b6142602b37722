# Costs and times that a quote cannot know

Bugs 128, 130, 427 and 446 had one cause: where a quote did not know a cost or a time, it took an optimistic value. Each now gets an upper bound,
or the job is refused with a value that works. Unless noted, figures are from the simulator's six-region test profile, one run each.

## Compression (128)

An earlier attempt was [given up](bug-128-admitted-job-pauses.md), because it refused the jobs that fit only when compressed.
Those now pass `--assume-compression`. My first guess was that admitting the uncompressed job suffices. It does not: the plan spent the
expected saving on faster routes, and then could not pay for content that compressed worse.

The pauses are of 24 jobs that fit uncompressed: 20 or 400 GB, a cap of 1.02 or 1.2 times the cheapest plan, a sampled ratio of 0.1 or 0.6, and content
that stops compressing after 0, 50 or 85%. The seconds are for a true sample: 1,120 GB with transcoding, which takes 718 s without it at 1.01.

| Money for speed | Pauses | Seconds at a cap of 1.01 | 1.05 | 1.2 |
|---|---|---|---|---|
| The whole expected saving, as before and with `--assume-compression` | 6 | 153 | 153 | 153 |
| Four times what the uncompressed job could afford per byte | 0 | 418 | 382 | 153 |
| Twice | 1 | 420 | 209 | 157 |
| Just that. **Chosen** | 0 | 416 | 235 | 176 |

The multiples depend on a replan coming in time, and one did not. The chosen rule needs no detection: if nothing compresses from now on, the plan in force
still fits. Realized savings raise the price that the rest can afford, so the job speeds up as it goes.

**The cost is speed under a tight cap.** For 100 TB of transcodable data at 1% above the cheapest uncompressed plan, the first plan has 47.7 Gbps instead of
107.1, against 26.9 without compression (`bench/transcoding -scenario full-size`). The cap cannot pay for 192-vCPU VMs unless they save egress, and a job keeps its
VM types. Changing the type in mid-job would recover that, and was not built. Loose caps and floors have the same plans as before.

The 382 s above came from a choice of VM types by the first plan alone. Types are now compared with the saving, and kept if the uncompressed job fits on them.

## The shortest deadline (130)

96 jobs ran at the shortest deadline that was admitted: with and without boots, at three scales, four sizes, and 8 to 2,000 objects.

| Change, each on top of the previous | Late | Latest |
|---|---|---|
| None | 38 | 28 s |
| Admit at 95% of the rate with 4 s, or 8 s with boots, and allow for the largest segment instead of the mean | At least 10 | 124 s |
| A running job plans for its last segment at one VM's share of the rate | 6 | 5.8 s |
| The same factor in the rate above which speed is not worth paying for | 0 | 2.1 s early |

More headroom first made it worse. A job that was ahead slowed down, while one VM held its last segment and got a quarter of the lowered rate.
With realistic conditions and no boots, 4 s were too few, so every deadline now has 8 s. One job stays 0.5 s late: 30 MB in 2,000 segments, which
is bound by the round trips for segments. A real listing does not make segments that small.

The cost: the highest accepted floor of the main job falls from 59.5 to 56.5 Gbps, and no deadline below 8 s is accepted.

## The final check (446)

The check lists every destination, so it takes at least as long as a listing. No gateway can measure it in advance, because a new destination is empty.

| Source of the rate | Outcome |
|---|---|
| The profile | Used, but it is 500,000 keys/s for every store, and absent on the local cloud |
| The job's own listing, between its first and its last batch | Tried. On real processes, with 20,000 objects and pages of 1.5 s, the batches arrived within 17 s, after a longer wait for the first. The job was admitted, and took 131 s of an allowed 86 |
| The same from the task's assignment | Tried. That job listed for 25 s and checked for 48 s, so it was still admitted, and took 128 s |
| Twice that time. **Chosen**, if it is longer than the profile's | The check also reads the receipts and makes sequential requests. A wait counts for at most 30 s, so that an outage does not refuse a deadline. A listing that hashes all copies is not measured |

A narrow selection from a large source makes the estimate too long. That only makes a floor job faster than it had to be, or refuses it with a floor that works.
With the last rule, that job is refused after its listing.

The simulator's finish tasks now take as long as the listing. `bench/fullsize` on `measured-40`, before and after all of these changes:

| Flags and seeds | Before | After |
|---|---|---|
| `--store-limits`, 9501-9508 | Median 96.6% | 95.9%. Each job took the same time plus the check's 180 s, and its quote rose by 360 s |
| `--cap floor`, 12001-12008 | All met; the median invoice is 100.147% of the ideal's | All met; 100.162% |
| `--store-limits --true-profile --cap floor`, 9601-9604 | 57 to 119 s early without a check, which would have made all four late; 100.33% | All met with the check; 100.43%, and 100.99% at worst instead of 100.59% |

## A region without links (427)

Its messages had the highest price of its links, which was zero. They now have the highest price of the profile.
