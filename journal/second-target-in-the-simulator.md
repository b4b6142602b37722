# The second target in the simulator

A step of a job with 300 VMs takes about 20 ms, so 15 PB would take hours per seed. These runs have a tenth of the bytes, and all of the fleet and
the faults: `bench/fullsize --size-gb 1.5e6 --destinations 4 --max-vms 64 --keys-per-gb 400 --large-faults --step 500ms`. One run per seed, on a
loaded machine, before the two changes below that name seed 14 and interrupted counts.

| Seed | Efficiency | VMs, mean and most | Flush, mean | Directives per VM | Largest commit | Records | Restore |
|---|---|---|---|---|---|---|---|
| 11 | 93.1% | 240, 327 | 4.9 ms | 281 B/s | 531 kB | 50 MB | 1.7 s |
| 12 | 89.3% | 295, 397 | 7.3 ms | 325 B/s | 543 kB | 40 MB | 1.4 s |
| 13 | 80.9% | 201, 430 | 4.2 ms | 275 B/s | 553 kB | 43 MB | 1.8 s |
| 14 | Paused | | | | | 40 MB | 2.0 s |
| 15 | Paused | 168, 419 | 3.3 ms | 258 B/s | 546 kB | 40 MB | 1.6 s |

Fleets of 30 to 140 VMs get 240-290 B/s of directives per VM.

## Changes

- Seed 14 paused during the outage of a destination. The request whose refusal stops a job counted only the VMs that had survived there. It now
  counts those of the job's plans. A smaller test reproduces that pause; seed 14 has not been run to its end since.
- With subsets, a link's planned rate is a mean over demands that take turns. Expecting it in every window gave 208 `link_slow` events in 2,000 s of
  a job with six destinations, and now 20 in 7,400 s.
- A route's price is compared only with those to the same destinations. Before, expensive routes filled the room that other subsets left, and spent the slack.
- The delivered part of open tasks was the least over all destinations, which is zero with subsets. A release of 200 TB to 24 partners thus planned
  to pay twice for 2.75 TB, and fell from 428 to 269 Gbps within 11 minutes. It now keeps 400 Gbps for 16 minutes, until links fail.
- Returned tasks left 800 empty interrupted counts per destination in the progress record.

## Open

- Seed 1 of the release to 24 partners is quoted 74% of the ideal at 200 TB. Six destinations with subsets reached 51% to 70%, or paused.
  A plan serves all demands in proportion, so the weakest destination slows every subset, and a separation resends where it could postpone that destination's subsets.
- Seed 15 had $180 of slack for the last ten minutes of a $469,000 job. One outage of two links cost about $120, and the job paused with 0.14% of its
  cap unspent. The reserve for late faults is that of one gateway; it should grow with the fleet. [A reserve](waiting-out-outages.md#the-reserve-for-a-late-outage) now does.

## At full size

| Run, once each | Result | Real time on one core |
|---|---|---|
| 1% of 6 billion keys | Done after 4,279 s, against a goal of 4,500 s and a quote of 5,637 s after the listing. A new leader restores its 87 MB of records in 6 to 18 s on a loaded host | 7 min |
| 1.5 PB, seed 15, which had paused | 88.9%, done | 16 min |
| 1.5 PB, seed 13 | 82.1%. After its catch-up began it sent 80-90% of its plan, which predates the [minimum of tasks per demand](separation-under-a-binding-cap.md#steps) | 16 min |
| 1.5 PB, seed 14 | It paused during the outage, for a [bug of the new separation](separation-under-a-binding-cap.md#what-failed). With the fix it passed that outage, and was stopped before its end | |
| 15 PB, seed 15 | Listed 6 billion keys in 643 s, and was stopped at 1,200 s. Its ideal is 425 hours. The process needed over 11 GB | 2 min |
| 200 TB to 24 partners, seed 1 | 54.7% before the new separation, and 52.6% after it | 13-15 min |

**The goal of 90% was missed by every run, and neither 15 PB nor 2 PB to 24 partners had run [to its end](#to-the-end).** A step costs about 30 to 50 µs per VM, so the fastest job of 15 PB would take over two hours, and so would the release.
The release falls from 530 to about 200 Gbps while regions are cut off, and recovers only to 350-390; the cause of the latter was not found.

Profiles of these runs showed:

- `ComputeDelta` took 60% of the coordinator's flush with 750 gateways, because it compared each gateway's peers and links by reflection. Epochs now share their unchanged messages.
  The mean flush of the release was 57 ms in its first 600 s, and is 26 ms over the whole run; the same interval was not measured twice.
- The simulator counted all keys for each slice of the final check, and a gateway's backlog for each task. With both cached, the weekly run takes 7 minutes; it was stopped after 50.
- The weekly run first ended after 4,073 s, with a check that was 23% faster than its store allows. A slice that ended within a step raised the rate of the later ones. That is fixed; the figures of `--final-check` and `--store-limits` predate the fix.

## A faster simulator

All times are from a machine with a load average of 60 to 230 on 32 cores, so they vary by a third. The profiles are of f39895f7 at a step of 500 ms.

| Part of the CPU time | 1.5 PB, 330 VMs | 200 TB to 24 partners, 540 VMs |
|---|---|---|
| One step | 15 ms | 67 ms |
| The coordinator: flushes | 31% | 25% |
| The coordinator: reports and the listing | 15% | 5% |
| The planner | 1% | 7% |
| Simulated gateways | 22% | 23% |
| Simulated flows | 8% | 20% |
| Garbage collection, the ideal and the rest | 23% | 20% |

No function stood out: the largest was the encoding of gateway records, at 11%. So the larger gain had to come from fewer steps.

| Change | Effect | Results |
|---|---|---|
| The simulator shares routes among gateways, resolves only changed peers, caches each task's missing bytes, and copies reports without reflection. The coordinator compares topologies and checks reports without protoreflect | 75 to 54 s, and 121 to 84 s, for the two runs above, once each | Both timelines are identical |
| In df751e0b, which was reverted for bug 700, the coordinator packs segment records beyond the last 32,768 | 814 to 242 bytes per segment. Adding one takes 5.2 instead of 3.2 µs, and a separation [3.7 times as long](bug-700-large-queue-blocks-the-leader.md). A run of 15 PB had not fitted 7 GiB | Identical |
| A step of 1 s, with the whole round trip on directives | About half the steps' time | See below |
| `--copy-step 2s`: 2 s between admission and the last 15 minutes, and `--step` otherwise | A quarter of the steps | See below |
| Huge pages for the heap | 3-4% | Dropped |

Each commit by itself, alternately, on 500 s of 100 TB to four destinations (seed 21), took these CPU seconds. The four timelines are identical. The noise hides the single gains.

| f39895f7 | The simulator's caches | And no protoreflect | And packed records |
|---|---|---|---|
| 9.8, 12.8, 10.5 | 9.3, 14.2, 7.5 | 8.0, 9.4, 7.1 | 9.6, 6.9, 7.4 |

Longer steps change the results, mostly for the worse. These are the efficiencies of `--final-check --large-faults`:

| Step | Seed 71001 | 71002 | 71003 | 71004 | 71005 | 71006 | Median forfeits |
|---|---|---|---|---|---|---|---|
| 500 ms | 91.8% | 92.6% | 86.1% | 90.9% | 91.9% | 93.2% | 0.045% |
| 1 s | 90.7% | 92.0% | 90.3% | 90.3% | 93.7% | 92.0% | 0.061% |
| 2 s in the copy | 89.7% | 92.0% | 91.4% | 89.0% | 92.0% | 92.8% | 0.105% |
| 4 s in the copy, dropped | Paused | 91.0% | 86.7% | 75.9% | 90.8% | 90.3% | 0.154% |

At 2 s no rate or fault is more ideal, but a source holds 6 s of work, the estimator's windows last twice as long, and the coordinator always counts as overloaded, so it replaces a silent gateway 15 s later.

**Wrong guesses.** Caches were expected to give a factor of three, and gave 1.4: two thirds of what remains is the product's own code. The first full runs, at a step of 1 s, were abandoned after 13 minutes as too slow.
A step that is short only near faults would gain little, because a job of 300 VMs is near one for four fifths of its time.

## To the end

The runs use the built-in profile and `--max-vms 64 --keys-per-gb 400 --large-faults --step 500ms --copy-step 2s`, without the final check, once each. Their code is 970b22a1 with
`--copy-step`. It predates the exact failover, the rates per subset, and the funding fixes of [bug 521](bug-521-pause-with-money-left.md).

| Job, seed | Result | Hours, and the ideal's | VMs, mean and most | Forfeits and unspent, of the cap | Longest restore | CPU minutes |
|---|---|---|---|---|---|---|
| 15 PB to 4, seed 1 | Done, 90.3% | 76.5, 69.1 | 288, 383 | 0.16%, 0.02% | 38 s | 56 |
| 15 PB to 4, seed 2 | Done, 92.7% | 80.3, 74.4 | 377, 614 | 0.22%, 0.02% | 41 s | 90 |
| 15 PB to 4, seed 3 | Done, 85.6% | 136.6, 116.9 | 162, 334 | 0.23%, 0.02% | 30 s | 49 |
| 2 PB to 24, seed 1 | Done, 59.5% | 13.5, 8.0 | 501, 948 | 0.23%, 0.01% | 5 s | 37 |
| 2 PB to 24, seed 2 | Done, 68.1% | 11.4, 7.8 | 560, 943 | 0.19%, 0.01% | 4 s | 36 |
| 2 PB to 24, seed 3 | Done, 69.8% | 11.8, 8.2 | 466, 927 | 0.16%, 0.01% | 3 s | 51 in real time |

No run paused or broke a promise that the simulator checks. **Two of them reached the goal of 90%.**

- The releases start at 520 to 550 Gbps and end at 150 to 300, as their fleets shrink to fit what is left of the cap. Their last 0.5% loses 14 to 23 minutes.
- Seeds 1 and 3 of the release were started again with the rates per subset, and stopped for lack of time. They had sent 1.00 PB instead of 0.92 after 16,500 s, and 1.14 instead of 1.10 after 18,600 s.
- A job of 15 PB [blocks its leader](bug-700-large-queue-blocks-the-leader.md) for tens of seconds, which virtual time omits.
- In seed 1 of 15 PB, a separation ended for its cap and began again 64 s later.
- At some moment each job of 15 PB showed a remaining time of over 18,000 times its duration, probably while an outage left a plan of almost no rate. That was not traced.
