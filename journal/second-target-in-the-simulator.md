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

- No release to 24 partners has been run to its end. Seed 1 is quoted 74% of the ideal at 200 TB. Six destinations with subsets reached 51% to 70%, or paused.
  A plan serves all demands in proportion, so the weakest destination slows every subset, and a separation resends where it could postpone that destination's subsets.
- Seed 15 had $180 of slack for the last ten minutes of a $469,000 job. One outage of two links cost about $120, and the job paused with 0.14% of its
  cap unspent. The reserve for late faults is that of one gateway; it should grow with the fleet. [A reserve](waiting-out-outages.md#the-reserve-for-a-late-outage) now does, and seed 15 has not been run since.
