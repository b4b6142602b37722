# One allocator

## Problem

Each job read all other jobs and predicted what they would give up. That bred 31 bugs, of which 440 was two predictions that
disagreed. It also made each tick quadratic: with 1,000 queued jobs a flush took 0.9 s, leases expired behind it, and the rate fell by 85%.

## Design

`allocation.AllocateVMs(quotas, demands)` is pure. A region's quota and an account's quota are both *pools*. Ordered steps hand out
*guarantees*; [the manual](../docs/concurrent-jobs.md) has the order. The rest is surplus, ranked by priority, count and age, so a job's
limit is one binary search. A last step divides the VMs that nobody holds, because a VM that is allocated may still be stopping.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When it runs | At the first read after a demand or a quota has changed | Exactly once per flush. A new job's targets exist only after its reconciliation, so it would rent a flush later and pay for one more spend mark |
| A queued job's ticks | None. It wakes when its verdict changes, and all together refresh their elapsed time ten times a second at most | A refresh every 5 s, as before: 200 commits a second for 1,000 jobs |
| Starvation of a job of two regions | It reserves its minimum fleet if it would run had nobody overtaken it | Reserving always, which idles VMs behind a week-long job. Reserving after a timeout, which does the same later |
| Small jobs behind long ones | A long ordinary job gives way after two minutes and five boots, and goes to the end of the queue | Shortest first: a job's size is unknown until it has VMs. Giving way right after the listing, which I built first: it restarted a job 13 s after its submit, for a wait that might have ended by itself |
| A cancel behind a floor or a tight cap | It queues, at no cost and without a timeout | Ending after a minute, which left staged data and the owner record. The price is that the cancel holds its destination and its budget meanwhile |
| An account's quota | Shared like a region's | First come, first served. A deadline was refused beside an ordinary job's surplus |

## What went wrong

- **Two jobs preempted each other forever.** I first ranked all relays below the queued urgent jobs. A stalled job that had given way came back before
  the other got its relay. The enumeration of all 15,625 sets of three jobs found it twice, the second time after a fix for only the jobs that cannot restart.
  The rule now is that a job loses a relay only to one that could preempt it outright.
- **A demand was read between a new plan and its goal.** The relay that a job waited for vanished from its demand for one flush, a queued job took it, and the
  two alternated until one paused. The awaited relays are now stored with the goal.
- **The planner kept its fleet when an account's limit fell.** It compared only the regions' limits, because the account's had never fallen before.
- **Bug 408 was not the allocator's.** A start that orphans had blocked limited the region for 30 s. That limit now ends when the last VM of the term's first listing is gone.

## Results

Jobs of 2 MB to two destinations came from eight clients, with eight VMs per region and no boots. All processes shared eight cores of a busy AMD EPYC.
Each row is one run of each size. The cores were contended, so the old build ran only once, and its figures for 1,000 jobs are from an earlier day.

| Build | Jobs per hour of 200 | Of 1,000 | Ratio | Submit p99 of 1,000, s | Gateways lost |
|---|---|---|---|---|---|
| Before | 13,400 | 2,100-2,400 | 15% | 6-11 | 142-235 |
| The allocator, limited by a `cp` that took 1 s to parse 149 regions four times | 13,400 | 14,100, without a queue | | | 0 |
| One parse, and the [handover of VMs](warm-vms.md) | 19,900 | 19,500 | 98% | 1.25 | 0 |
| `cp` parses no links | 25,000 | 16,200 | 65% | 0.89 | 7 |
| The same, with the state on tmpfs | 29,000 | 21,600 | 74% | 0.80 | 0 |

The 98% flatters, because the submits slowed both sizes. The run with losses halved its rate for 45 s while a full test suite used the same disk, which I suspect but did not show.
On tmpfs, 1,000 jobs finish at 6.5 a second whether 776 or 102 are queued, against 8.1 for 200. So the remaining loss follows the number of all jobs, and not the queue.

## The loss at 1,000 jobs

The suspects were the benchmark's `job list` every 2 s, and the job IDs in each assignment: up to 1,024 ended jobs and all unfinished ones.

1. **The profile pointed to neither.** `storeurl.CutLocation` took 43-49% of the coordinator's CPU time, in the event loop. Each submit and each assignment compares its
   destinations with those of all jobs, and each comparison ran regular expressions and `url.Parse`. "storeurl: compare locations without a regular expression or a URL parse"
   halved the submit latency. I expected it to restore the rate too, and it gained nothing there.
2. **The loss was a wait.** The cores were half idle. A job took 0.72 s from its plan to its end, no more than among 200, so the time went before the plan.
   A build that omitted the job IDs finished 8.6 jobs a second instead of 6.1. An ID takes 19 bytes, so from about 860 jobs an assignment alone exceeds `wire.MaxUnansweredBytes`.
   The leader then withheld the next directive until the gateway's heartbeat, 450 ms later. With "control: answer a large assignment at once", the gateway reports immediately.

I rejected a higher limit, which every VM's closing allowance would have to cover, and shorter ID lists, on which the detection of stale owner records depends.
The fix costs one report per endpoint gateway, in clusters of more than about 400 jobs.

`bench/jobload/job_queue.py`, in the order of the runs, on eight exclusive cores of a busy AMD EPYC guest, with the state on tmpfs:

| Build | Jobs per hour of 200 | Of 1,000 | Ratio | Submit p99 of 1,000, s | Gateways lost |
|---|---|---|---|---|---|
| The first change alone, under the profiler | 27,900 | 21,600 | 78% | 0.35 | 0 |
| Both | 26,700 | 29,600 | 111% | 0.37 | 0 |
| Neither; a timeout ended the run at 987 jobs | 24,000 | 20,400 | 85% | 0.80 | 0 |
| Both | 23,600 | 25,300 | 108% | 0.52 | 0 |
| Both, on a disk shared with test suites; stopped after 150 s, at 778 jobs | | 18,500 | | 0.51 | 0 |

That is fewer than three alternating runs each, and the rate of 200 jobs varied by 18% with the host's load. The ratio exceeds 100% because the start, the submits and the
polling interval weigh more in a run of 27 s. The seven lost gateways were not reproduced there; see the next section.
A submit, an assignment and `AllocateVMs` remain linear in the number of jobs. With 700 queued, the event loop is busy for 30% of the time.

## Slow commits lost gateways

A stream's reader waited until the event loop had applied each report, so one commit took one report of each gateway. Gateways report every 450 ms.
With slower commits, their reports fell ever further behind, until leases ended or final reports counted as missing. The clock's guard against
a frozen coordinator begins only at a gap of 2 s. A stream may now have 16 reports in the queue, which still bounds a relay that floods it.

`job_queue.py` with 4 jobs and the small profile, on a build that sleeps in each commit. One run each, on an overloaded machine:

| Commit | One report per commit | Up to 16 |
|---|---|---|
| 0.9 s | 11 gateways lost; 3 jobs done after 102 s | None lost; 4 done after 26 s |
| 1.6 s | 69 lost; none done after 103 s | 61 lost; none done after 84 s |

At 1.6 s the gateways exit by themselves, probably because their first lease ends before a renewal has passed its commits. That was not traced or fixed.
This fits the run that lost seven gateways, but its disk's latency was not recorded, so it is no proof.

## Limits

- A job that needs a relay waits for it while it pays for its endpoints. With caps of 1.2-1.4 times the cheapest cost, one of 3,000 random jobs of a few GB paused for that.
- Two stalled jobs that cannot restart still wait for each other, until one pauses.
- A new leader forgets who has used a time slice, and orders the queue by submit time again.

## Replaced tests

| Was | Is | Why |
|---|---|---|
| `TestKnownBug061…`, and the floor case of `TestCancelDoesNotWaitForAnotherJob` | `TestCancelQueuesBehindAJobThatIsNotPreemptedAndThenReleasesItsDestinations` | The cleanup queues |
| `TestKnownBug408…` | `TestDeadlineIsMetAlthoughOrphanedVMsFillTheQuotaAfterAStateLoss` | Inverted |
| `TestKnownBug440…` | `TestEarlierJobGivesWayIfTheNewestHolderCannotRestart` | Inverted |
| `TestDeadlineIsRefusedIfTheAccountQuotaLeavesTooFewVMs` | `TestDeadlineGetsTheAccountQuotaOfAnOrdinaryJobButNotOfAHighPriorityJob` | The deadline is now met. The refusal is tested beside a high-priority job |
| `TestStatusOfAJobWithoutGatewaysIsRefreshed` read the reason at 10 s | At 8 s | The reason changes at 9 s, and the old status was a second stale |
| The tests of package `sharing` | Those of `allocation` | The package is gone |
