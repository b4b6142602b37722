# Bytes in flight between buckets

**Rule: the limit on a source's unacknowledged bytes bounds what the network holds. Time in a store comes on top, and a wait at the limit says nothing about a link or a VM.**

## Problem

[The scaled main job](where-the-time-goes.md#the-scaled-job-between-buckets) took 258 to 302 s between buckets at 200 ms a request, and 190 s between directories. The goal was 1.08 times the latter.
**It is missed for that job, at 1.13 to 1.16, and met at 1.05 for a job with four times the bytes.**

## Method

`bench/mainjob -scenario versions -boot 45s -scale 0.011 -size 7GB -cap-factor 1.07 -bucket-latency 200ms` on `measured-40`. The directories' runs use `-content synthetic` with the same bytes and cap.
Both builds had a temporary patch that logged each source's queues every 50 ms, the stages of each part, and each plan. All runs had eight cores of a 32-core AMD EPYC VM whose other cores were busy.
A run needs 2.7 cores, so two ran side by side instead of in turn. * marks a lagging emulator. Every copy was right, and no bill passed its cap. "Before" is f39895f7.

## Where the time goes

Seed 970, 7.47 GB, which was not used in development. The limit is the quote of 183 s, which has two boots, and no fault or store latency.
Times are seconds after the submit: when half of the machines, 90% and the last had finished.

| | Buckets, before | Buckets, after | Directories |
|---|---|---|---|
| **Submit to done** | **265.5** | **220.2** | **195.4** |
| Listed and planned | 47 | 47 | 45.5 |
| First chunk at a source | 93.3, 93.4, 93.4 | 93.3, 93.6, 93.6 | |
| Last chunk routed at a source | 249.6, 250.4, 250.4 | 204.7, 205.1, 205.1 | 193.4, the last |
| Last part committed at a destination gateway | 251.7, 252.2, 252.2 | 206.3, 206.8, 206.8 | 195.1, the last |
| Last upload completed; finish ended | 255.9; 265.4 | 210.4; 220.0 | 195.2; 195.3 |
| Sent by eight sources before the kills, MB/s of 110 | 81 | 110 | 110 |
| By seven after them, of 96 | 60 | 96 | 96 |
| Up to the 90%, a source has a chunk for its routes; is at the in-flight limit; has no task | 89.7, 9.5, 0.6% | 99.3, 0.0, 0.4% | |
| The limit's share between 100 and 165 s | 13-26% | 0% | |
| A part's read; wait; pieces; acknowledgement: median s | 0.30; 0.25; 1.21; 1.83 | 0.30; 2.20; 1.86; 2.45 | |
| The same, p99 | 0.52; 2.35; 6.02; 3.39 | 0.55; 9.49; 8.15; 6.03 | |
| Its commit, which is in the acknowledgement: median, p99 | 0.90, 1.45 | 0.87, 1.90 | |
| Resent, MB | 60 | 74 | 18 |

No source waited for its CPU or a grant. The copy has no long tail: the last source ends within a second of the median.

## Causes

1. **The limit omitted the stores.** With little slack it was 750 ms and two round trips of the planned rate, or four chunks. Framing let only three parts fit into four times 8 MiB.
   A part counts from its read to its acknowledgement, about 3.4 s, so a source moved 7.5 MB/s of a planned 9.3.
2. **The controller could read that as congestion.** Such sources send in bursts, for which the links wait, so it scaled the profile: to 51%, 61% and 62% in three runs. The limit follows the planned rate, so it fell too.
3. **The cheaper routes after the kills are not a misreading.** Most runs have no such event. The job spends its slack on VM time and resent parts, and below 0.58 Gbps this profile
   gives up half of the rate for 2% of the cost. The plan falls when the replacements have booted, because a whole fleet must hold the mean price again.

**The scale does not cause it,** although that was the first guess. Faster VMs make it worse: sources waited at the limit for 16% of the time before the kills at scale 0.011, 38% at 0.022, and 59% at 0.044, before that run ran out of cores.
The slack causes it, whose share for bytes in flight is a few seconds of a short job, or of the end of a long one. The 56 VMs that reached 95% had a loose cap.

## Changes

- The limit adds the planned rate times a bucket's read and commit at 200 ms, and four parts. The rate is at least the admitted one. Neither a read nor a commit loses egress when the source dies.
- Parts whose pieces take turns get a third of the limit instead of half, because a kill wastes what they have sent.
- Sources report their wait at the limit, which had counted as a wait for the source's store or not at all. Above 15% of the time, busy links are no evidence of congestion. Busy relays still are.

| Job | Before | After | Directories | After, over directories |
|---|---|---|---|---|
| 7.66 GB, seed 962 | 254.3 | 223.8 | 198.8 | 1.13 |
| 7.47 GB, seed 970 | 265.5 | 220.2 | 195.4 | 1.13 |
| 6.44 GB, seed 976 | 277.0 | 211.0 | 182.5 | 1.16 |
| Twice the rates and 14.16 GB, seed 974 | 262.9 | 210.5 | 190.1 | 1.11 |
| 27.74 GB, seed 978 | 510.3* | 473.3 | 452.0* | 1.05 |
| 27.51 GB, seed 980 | | 469.8 | 448.2 | 1.05 |

Invoices were 0.1 to 0.5% lower after. Lagging runs of the first three jobs in directories took 187 to 204 s with the new build, and 193 to 203 s with the old.
`bench/fullsize --final-check` gives identical results for seeds 63101 to 63103, but the simulator does not model this limit.

By itself, on the old limit, the third change took the job at twice the rates from 262.9 to 253.7 s, in one run each. Only the first run scaled the profile, and late, so that gain may be noise.
With the new limit the misreading no longer arises at 200 ms, and the rule is for slower stores. A run that lacked cores still scaled the profile, as it should.
The first two changes were timed apart only in the runs below. In virtual time, with one source, the first takes `TestPartsKeepTheVMRateUnderATightCap` from 66% to 98% of the VM's rate.

## Options

Seed 941, one run per figure, up to three side by side, and mostly with a lagging emulator. Which destination loses a gateway is random, so 5 s are noise.

| Parts in flight | Open parts | Seconds |
|---|---|---|
| 3, as before | 1 | 250.7, 266.5 |
| 6 | 2; 3 | 224.1; 218.9 |
| 8 | 2; 3 | 215.4; 219.9 |
| 9 | 4 | 223.7 |
| The formula, 6 to 8 | 3 or 4 | 229.9, 237.5 |
| The same, and a part's pieces precede later small chunks | 3 or 4 | 225.7, 231.7, 252.2 |
| | 2 | 218.4, 222.8 |

- **More in flight is not free.** The kills resend 35 to 60 MB with three parts, and 70 to 100 MB with six to nine. The guess that fewer open parts would halve that was wrong: by estimate, most of it is parts that await their acknowledgement.
- **Pieces before later small chunks** halved the p99 of a part's pieces, from 11.2 to 5.5 s, but shortened no job beyond the noise. It was not kept. In its worst run two further destination gateways
  vanished while the cores were saturated, and the last tasks then waited for 25 s. Their logs were not kept, and it did not recur.
- **Holding back whole objects for the end** would hide the last completion, 3.5 s. It was not built: the real job's small objects must not go last, because the stores limit them, so only this benchmark would gain.
- **Measuring the stores' time at the source** would need a duration in each acknowledgement, and would grow the limit while a store is saturated. It was not built.

## What stands in the way

Seed 970 takes 24.8 s more than in directories.

| Seconds | For | Shown by |
|---|---|---|
| 1.5 | The listing's requests | The time of the plan |
| 3.5 | The last upload's completion, about 17 requests in sequence | The table above |
| 9.5 | The finish, whose [protocol needs most of its requests](request-sequence.md#what-stays-sequential) | The table above |
| The other 10 | The first commits of new gateways, and the kills | The sources send at their limit, but on cheaper routes. Whole parts of 8 MiB make the kills cost about 0.7% of this cap more than in directories, a tenth of its slack |

The first three rows alone are 7.4% of the directories' time. None of the four grows with the job: the difference is 21 s for 27 GB too.
The main job's own rates were not run, because eight cores carry about twice the scaled ones.

## Earlier figures

The same command, alternately, on a host that was busy in the first two rounds.

| Stores | `b480bf6a` | `4f0a0f57` |
|---|---|---|
| Directories with files, seeds 951-953 | 189.4, 196.6*, 189.3 | 198.2*, 190.9, 189.5 |
| Buckets, seed 941 | 336, 334*, 324 | 302*, 268, 258 |
