# Comparison with the earlier versions

The controller, the pacing and the destinations' records changed after `c4617ce`, and most of their measurements came from an
overloaded machine. These runs ask what got worse. They alternate the versions on an idle 32-core AMD EPYC VM.
[Another entry](buckets-in-flight.md#earlier-figures) has the main figures.

## The main job

With a 45 s boot, both old versions stayed at 12% of their planned rate, and delivered nothing for one boot after the kills. `8ee1d78` ran at about 95% of its
plan before the kills and 84% until the replacements had booted. It then replanned three to five times in its last 40 s, with dips to 51-65%, and left 2% of
its cap unspent. Its runs shared the machine with three small jobs, and the machine's mean load stayed under eight cores.

Two of those jobs compared strategies (`-regions random -scale 0.002 -cap-factor 3 -duration 90s -content synthetic`, seeds 51 to 53). The default had 1.94, 1.94
and 1.92 times the rate of `unicast`, against 1.95 to 1.98 in earlier runs of the release. The planned rates differ by a factor of 2.0, and the ramp and tail weigh twice as much in the shorter job.

A first trial of `c62fde1` at `-scale 0.0005 -size 375MB` was no use: the cap was within 2% of the cheapest quote there, and the plan had six VMs and no relay. On an overloaded machine,
it verified 67% in 420 s and `c4617ce` 75%, and `86c6814` paused at 16%.

## 90 million objects

| `bench/scale objects` | `c4617ce` | `0ca293c` |
|---|---|---|
| Listing, s | 21.7, 23.2, 22.5 | 29.8, 29.6, 35.5 |
| CPU-s of the gateways | 1,613, 1,548, 1,540 | 2,494, 2,389, 2,671 |
| Invoice, $ | 4.132, 4.124, 4.123 | 4.161, 4.168, 4.189 |
| `job status` at p99, ms | 183, 51, 49 | 89, 56, 114 |
| `link_slow` events, with no slow link | 0, 0, 0 | 7, 18, 4 |

In the last run of `0ca293c`, the processors waited 449 s for their host.

CPU profiles of the gateways, with `-objects 8000000 -vms 1` on three busy cores and a commit of 25 minutes later, show the same ratio:

| CPU-s | `c4617ce` | Now |
|---|---|---|
| All | 106.0 | 165.7 |
| `WriteDelivery`: read and decode the job's receipts | | 9.6 |
| `WriteDelivery`: encode them again and write them | | 7.8 |
| `WriteDelivery`: `formatChecksumList` | | 9.1 |
| Background garbage collection | 2.5 | 10.1 |
| The destinations' `decodeReceipts` and `writeReceipts` | 13.4 | 18.0 |
| `HandleChunk`; `readObject` | 26.9; 11.7 | 27.7; 12.3 |

The data path is unchanged. A profile of 1 M objects pointed at the receipts' new fields and at a `time.Now` for each receipt, which was
misleading: it lost the last seconds of each process, in which the delivery record is written. The cost is about 10 CPU-microseconds per
object with two destinations, or 50 s for the main job's object count on this machine. Nothing was changed. The next steps would be to append
checksum lines without their intermediate strings, and to write each segment's part of the record along with its receipts.

## Short shaped jobs

Four jobs ran side by side, with seeds 701 and 702. The third round of these, and the third `bench/unshaped` run of `0ca293c`, did not fit the time.

| Submit to done, s | `c4617ce` | `0ca293c` |
|---|---|---|
| `bench/recovery -scenario relay-death` | 48.15, 48.25 | 48.89, 48.94 |
| `bench/recovery -scenario leader-death` | 48.88, 49.74 | 50.08, 50.08 |
| `bench/mainjob -regions random -scale 0.002 -cap-factor 3 -duration 25s -content synthetic` | 27.70, 25.41 | 28.69, 25.96 |
| The same with `--strategy=unicast` | 51.78, 48.60 | 52.36, 49.66 |

Each job takes 0.3 to 1.2 s longer, and its quote about 1.2 s longer. The cause of the doubled resends after a relay's death was not examined.
The median of `bench/planner random measured-40 --jobs 500 --seed 201` rose from 1.5 and 1.6 ms to 2.3 and 2.4 ms, with the same gaps.

## A year of weekly jobs

Jobs of 1,000 objects of 55 kB, each with an anchored `--include`, went to one prefix of a loopback S3 server (1 ms a request, 30 ms a page) on three busy cores.
The run timed out in week 53, before the server's check of the copy. Weeks 1 to 3 took 1.7-1.8 s and $0.0023-0.0025, and weeks 50 to 52 took 2.4-3.0 s and
$0.0029-0.0033. Weeks this small miss the target of 1.1 times the first. Whether the added second grows with a week's size was not measured.

## Resends after a relay's death, and leader changes

Routes probe above their planned rates, and the emulator's sockets report no round-trip time, so nothing paces a source's VM. It then has about 26 instead of 5 unconfirmed chunks
per link, or one second of queue. That lengthens the tail, and an eighth of it is resent when a relay dies. On real TCP the pacer sees such a queue.

Stopping the probes when a link's confirmations take a quarter plus 100 ms longer than their minimum was built and removed. On 4-core VMs, with seeds 701 to 708 and a lagging emulator in most runs:

| Median | `c4617ce` | Now | With that rule |
|---|---|---|---|
| Resent after five relay kills, MB | 6.6 | 9.4 | 9.7 |
| Worst time to regain 90% of the rate after four leader kills, s | 2.5 | 4.5 | 2.7 |
| A job planned for 25 s, s | 27.6 | 28.4 | 28.1 |

The rule did not keep the queue from forming on a busy machine. The leader figure is the end of the last second below 90% within 7 s, and not a stall: without lag it was
1.8 s against 2.0 s (seed 702) and 2.1 s (seed 701, on another machine), and at most 0.3 s of transfer was lost. Gateways use 17% more CPU time at this scale, so the emulator lags sooner.

A second attempt made routes pay for their framing, gave no burst to a route that a replan adds, and stopped probing a full VM without TCP signals.
It resent 3.7 MB against 5.8 MB for `c4617ce`. It was not adopted: its last rule acts only in the emulator, and its change to the estimator failed a control test by 0.2 s.

## `36b45491` against `521e65fb`

The same job, with seeds 731 to 733, ran alternately on release `36b45491` and on `521e65fb`, on one 32-core AMD EPYC VM. Every run was done and verified, with a quote of 178-179 s.

| | `36b45491` | `521e65fb` |
|---|---|---|
| Submit to done, s | 189.3, 191.4, 190.2 | 191.1, 190.4, 190.0 |
| Invoice, $ | 1.3287, 1.3289, 1.3286 | 1.3273, 1.3279, 1.3287 |

## The main job after the fixes of the worst bugs

One run of `bench/mainjob -scenario versions -seed 951 -boot 45s -scale 0.011 -size 7GB -cap-factor 1.07` on `32a00253`, with `measured-40`, on tmpfs and at a load of 150:
done and verified after 190.6 s with three kills, for an invoice of $1.3271 under a cap of $1.361. It was not alternated with 6294ea30, whose earlier runs took 189.5 to 198.2 s.
