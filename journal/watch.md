# The watch

## Problem

A run that finishes on Monday waited for Friday's batch. A timer with `--complete-only` would rent VMs and list a year of runs at
thirteen stores for each poll. The watch must know what is delivered without a job, and without state on its own machine.

## The record of delivered directories

| Option | Why not |
|---|---|
| The sentinel at each destination | Twelve lookups per run, and a partner may remove it. It does not show the filter |
| The cluster's job table | Old jobs are pruned, and a rented cluster has no coordinator between jobs |
| The sender's record of keys | Its size is that of all objects, not of the directories |
| An index that the coordinator writes when a job ends | A second write beside the job's end, which a crash can separate from it |
| **One file per source and destination, derived from job status by each reader** | |

Each file names the submit time up to which it covers the jobs, so a lost or overwritten update is derived again. A directory counts only
at a destination that is complete and has no deferred key, in a job that is no longer active. An idle poll reads none of this: with 1,500
delivered runs it makes four requests to the source, and none to the cluster.

The first version had a file for each filter, and only added to it. An independent check narrowed a filter, ran `--delete-excluded` and restored the filter:
the old file still listed the run, which never came back. Now a job under another filter, or one that may have deleted, removes its directories.
That let an outdated file undo a withdrawal, so [the restored filter now needs a flag](withdrawn-keys.md).
A deletion is missed only if the cluster prunes its job before any watch has read it.

## Money

A job used to reserve its whole cap, so a cap that fits the largest run let few small ones run at once. Lowering each cap to its quote
would pause a job at its first lost VM. With `reserves_quote`, a job reserves its quote, and takes more only from what no other job has reserved.

## Batches and retries

Runs that are ready at one poll share a job only while that saves each 5% of its cost, so no small run waits for a large one.
A failed job is divided by the destinations and directories that its status names, and otherwise in halves.
At first only the directories were halved, so one missing bucket stopped every partner. A job that fails without a failed key now halves its partners.
Backlogs and retries have eight job slots of their own. A job that waits out an outage occupies none, or one partner's outage would stop the others.

## Latency

`bench/week` runs about 20 times faster than a real week: boots take 2 s and polls 1 s. The product's own fixed delays do not shrink
with it, and about three jobs overlap where a real week has 0.2. The first week had two causes of delay in the product:

1. A job with sentinels waits for the next whole second before its listing. Skipping that if one had begun since the submit was tried and
   reverted: it deferred sentinels that were written before the listing.
2. One partner's subset often lies on one of eight source gateways, which has an eighth of that demand's planned rate. The rule against
   probing with the last chunks kept it at that rate while all other demands were done. It may now use their capacity.

One run of 33 MB for twelve partners, with a bound of 7.0 s, alternating on 8 cores. Both sides skipped the wait, which averages 0.5 s:

| Seed | Before 2 | After |
|---|---|---|
| 3 | 10.35 s | 10.27 s |
| 4 | 14.67 s | 8.62 s |
| 5 | 11.44 s | 11.02 s |

It removes the outlier and little else. The rest is the plan's solve, the pacer's ramp, the synced writes of grants and spend marks,
and the round trips for receipts and sentinels. A run of 150 MB took 14.29 s against a bound of 14.10 s.

The weeks in [the manual](../docs/performance.md#the-watch) miss the latency goal: 10 runs of 100 exceeded their bounds in directories, and 59 in
buckets at 10 ms a request. A job of 5 MB takes 6 s in directories and 12 s in buckets at 50 ms, which suggests about 100 sequential requests.
Those were not traced. The 99th percentile is 2.8 and 7.7 s late, which a real boot time would absorb; no week with one was run.

`bench/week` now divides each latency. For 12 runs in buckets on two shared cores, the median and the worst were 0.67 and 0.97 s from the sentinel to the submit,
4.34 and 8.94 s from there to the plan, of which the boot is 2 s, and 3.35 and 8.43 s from there to the arrival. So neither the poll nor batching makes runs late.
Both later stages double in the late runs. I suspect the CPU time of 13 new processes for each job, but did not show that.

## The fake cloud

`-fake-cloud` rents the coordinator, its standby and the gateways, with one S3 server for each of 13 regions. One of five attempts at 100 runs finished, all on an overloaded machine:

| Attempt | Result |
|---|---|
| 30 kills in 8 minutes, 4 VMs per region | No delivery in five minutes. Boots took about as long as the 48 s between two kills of the coordinator. Stopped |
| 12 kills, 2 VMs; then the same on two cores | The queue reached about 30 jobs, and deliveries almost stopped. Stopped |
| No kills, 4 VMs | Stopped at 26 delivered runs, to leave the CPU to the next |
| 12 kills in 8 minutes, 4 VMs, without `AWS_CA_BUNDLE` | Exact shares, 70 jobs and 305 VMs. Egress $0.184 and gateways $0.022, against $0.188 and $0.002 for one batch. Coordinators $0.031 at their unscaled price; ledger $1.51 |

In the collapse, 86% of the watch's CPU samples and 38% of the coordinator's were the delegation of credentials. The watch sends one for each location of each active job every 2 s,
queued jobs included, and loads the SDK's configuration up to three times for it. The machine's environment named a CA bundle of 220 kB, which each load parsed. The benchmark now clears that variable.
The jobs of a watch now share the loads of a location: 10 instead of 300 for 30 jobs in 20 s, after one at each job's start. They also share its token renewals.
A backlog still costs jobs times locations requests to the coordinator, each with the bundle, so the benchmark keeps clearing the variable. The week was not repeated.
Those requests are how a leader that has lost its memory gets credentials, and no status says that it lacks one or that a waiting job has no gateway.
Omitting them safely needs such a field.

After a takeover, the successor could not pass its predecessor's VMs to a queued job. It logged a failed start for each, and rented new ones.

### A second checker

Two more weeks had 100 runs of 2 MB on average in five minutes, and two runs that never finished. Both preceded the sharing of loads, on a machine with a load average of 150 to 290.
Another program scanned the stores about once a second, with the filters of the delivery file. It looked for an unfinished run, a sentinel before its share and a removed sentinel,
and at the end compared every key, SHA-256 hash and inode. It detected an altered copy, a key outside a share and an unfinished run that were planted afterwards.

| Seed, VMs per region | Kills: watch, gateway, coordinator | Jobs, all done | Copies | Violations | Latency of the run at the median and the 99th percentile of its bound | VMs | Ledger |
|---|---|---|---|---|---|---|---|
| 7101, 3 | 8, 5, 5 | 23 | 5,600 | 0 | 232 s, 345 s | 178 | $1.49 |
| 7102, 6 | 5, 5, 5 | 77 | 5,600 | 0 | 15 s, 30 s | 1,076 | $5.48 |

The second ledger is 46 times the benchmark's invoice with its coordinators, because almost every job spent $0.058. My first guess was that each paid for the coordinator again, but a rented
coordinator keeps all jobs and charges one. The amount matches the downloads of the binary: about 40 MB and a quarter more at $0.09 per GB are $0.0045 for each of a job's 13 VMs, or $4.80 in all.
**The benchmark's invoice omits those downloads,** so on the fake cloud it does not show that the watch costs within 5% of one batch. Runs of 1 TB would not notice them; runs of a few MB do.

## Outages

With one partner's store down, each new job waited for it and held VMs, until the healthy partners got none. The watch now omits a partner
that an unfinished job waits for, and keeps one job for it alone. The jobs that start before the first one reports the outage, about 20 s, still include it.
