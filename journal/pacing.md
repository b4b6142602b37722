# Pacing

## Problem

Every retransmitted byte is billed. With enough memory to fill its links, release `c4617ce` spent 20% over its quote on 62 machines,
because many BBR connections overflow a shaper's queue. The profile cannot be trusted as the rate, and random loss must not lower it.

## Design

[Receivers now assign each peer its rate](receiver-assigned-rates.md), and a link tolerates more within its estimate. The trials below preceded that.

Every 400 ms a link's pacer reads retransmissions and round-trip times from its sockets. Loss, or 20 ms of queue, lowers the rate to 98.5% of what was sent.
Probes start at 0.5% after 2 to 6 s. Signals that outlast a conclusive reduction become the background. A VM has the same pacer, with
the signals that all of its busy links share.

## Trials

Tunnelled links with MTU 60,000, as in [Performance](../docs/performance.md#separate-machines). Rows are cumulative, with one run each unless two
figures are given. The first two rows have two machines per region, and the others eight. Some rows have several changes, which were not measured apart.

| Change | Steady, of `iperf3` | Retransmitted |
|---|---|---|
| A pacer per link and VM; one chunk at a time at the link's whole rate | 80% | 1.17% |
| After congestion, send to all peers at once; smaller probes near the known capacity | 95% | 0.16% |
| 62 machines, and the controller that estimates capacities | 95% | 4.12% (relays only) |
| Background only after a reduction of 4% plus 8 times the loss | 93% | 0.68% |
| More credit; fewer parallel chunks on thin links | 95%, 95% | 0.74%, 0.83% |
| A peer with its own queue gets less, and the others get the rest | 91% | 1.47% |
| Smoothing from the first byte; no peer above 104% of its share; a VM at 90% explains its links' waits (large objects only) | 98% | 0.04% |
| The same without lower shares for single peers | 98% | 0.06% |
| With small objects among the large ones | 95% | 0.01% |
| Routes may burst to refill their sessions | 97-98% | 0.02-0.12% |

Wrong guesses:

- That sending the oldest chunk first is best. It is for memory, but senders that each give a whole link to one peer collide at its ingress.
- That three small reductions prove loss to be random. Thirty senders shared each receiver, each saw no effect, and all returned to their rates.
- That a peer's unused share should go to the others. The queue only moved.
- That the remaining loss was the pacer's. The estimator took a receiver at 95% for slow links, and the thin routes that it added overloaded single receivers.

## CUBIC against BBR

| With 0.5% applied loss, one run each | Steady | Retransmitted |
|---|---|---|
| BBR | 96% | 0.63% |
| CUBIC, with connections added while they are the limit | 97% | 0.51% |

CUBIC was slightly better here, but a 60,000-byte segment makes its window 41 times as large. At MTU 1500, 170 ms and this loss, the Mathis formula gives
1.2 Mbit/s per connection, or 150 Mbit/s for 128. That was not measured. Sockets therefore ask for BBR, and more connections are the fallback.

## Jitter

Without rate limits the fleet had reached 78% of `iperf3`, with every machine at least 37% idle. Two gateways per region in network namespaces on an overloaded
machine showed a mechanism that fits. Hosts that wait for a processor add 30 to 100 ms to the round-trip time, which passes for a queue. Late timers then keep the sender
below its lowered rate, which passed for TCP's limit and restarted the experiment. Links fell to a quarter of their rate with almost no loss.

| Change | Seconds for 4 GB, one run each | Load average |
|---|---|---|
| None | 68.5 | 109 |
| A shortfall counts only if the sockets were blocked | 43.6 | 86 |
| And up to 100 ms are ignored until a packet is lost | 27.3 | 74 |

The load varied, so the sizes of these gains are uncertain, and the run without limits was not repeated. On the 62 machines a fixed tolerance caused loss at the start, and was then off.
It now starts at zero, grows by 1 ms per second, and is reset by loss. For 84 GB that raised the steady rate from 96.9% to 97.2%, and the retransmitted bytes from 0.05% to 0.08%.

## A profile at twice the truth

Two-minute jobs had retransmitted 2.07%, 1.49% with smoothing at the measured rate, and 1.22% once congestion lowered the expected rate. Other jobs showed two worse faults:

- With two machines per region, every measured link was below half of its profile, so one destination counted as slow and was separated.
  It now must also have less than half of another destination's share.
- In a job of 297 GB, a plan released half of the destination VMs after 75 s, because each should have taken 2 Gbps. Their links got the blame, and the job stayed at 58% of `iperf3`.
  A VM's limit is learned only if all of its links are saturated and short in two successive windows, which paced links rarely are. A receiver's estimate now
  also falls once most of its links are below 60% of their profile.

With those, and one reduction instead of four for a queue that overflows at half of the rate, 170 GB ran at 93% after 60 s. It retransmitted 0.89% in all, and about 0.58% after 60 s.
The target is 0.5%.

## Open

- That rule took 30 s for one destination and 60 s for the other. A plan may release VMs before then, and nothing undoes that.
- While a slow destination VM holds the job back, relays collect queues and the estimator lowers their links. After the VM had recovered, a job stayed at 95%, with direct routes and about five times the retransmissions.

## Release b480bf6a on 62 machines

`hopcopy cp` from one bucket to two, through four relay regions, on 62 VMs [deployed as a pool](../docs/deployment.md): eight gateways per region, with 4 cores
at the endpoints and 2 at the relays. The tunnelled network (MTU 60,000) gives each VM 1 Gbps and each relay link 280 Mbit/s per VM, with round trips of
20-180 ms. `iperf3` carries 8.03 Gbps on the same pattern. Requests take 50 ms, and the bucket server checked every copy. Processor speed may differ between
VMs by a factor of two, and some VMs waited for their hosts for 10-48% of the time. Each row is one run; * marks an earlier pacer on other hosts. Spend is without packet headers, over the quote without them.

| Run | Data | Submit to done, of `iperf3` | Steady | Retransmitted | Spend |
|---|---|---|---|---|---|
| System default BBR | 300 GB, 270,060 objects | 89.5% | 96.7% | 0.10% | 1.002 |
| The same, with one destination VM at 65% for 140 s | 392 GB | 90.2% | 95.1% | 0.23% | 1.010 |
| System default CUBIC, with slow destination VMs at times | 301 GB | 89.1% | 94.8% | 0.26% | 1.009 |
| Profile at half the truth* | 99 GB | 75% | 94% after 60 s | 0.27% | |
| Profile at twice the truth | 170 GB | 83% | 93% after 60 s | 0.89% | |
| 0.5% packet loss* | 109 GB | 80% | 95% after 60 s | 0.63% | |
| A relay, a source and a destination VM destroyed, then the leader's power cut* | 879 GB | 83% | 97% of the surviving 7 Gbps | 0.24% | 1.009 |

About 20 s of each job are [listing, filling the path and finishing](fixed-costs.md). On three links, `hopcopy profile measure` read 0.94-1.02 times the rate of `iperf3`.
rclone with `--transfers 32` on one VM fills the direct links, at 94 and 47 Mbit/s; eight VMs would therefore reach the slower destination at 0.38 Gbps.

Without rate limits, with 16 gateways per region of twice as many cores, 487 GB moved at 26.0 Gbps steady and 22.2 Gbps from submit to done (2,600 objects/s).
That is 78% and 67% of the 33.4 Gbps that `iperf3` carried, so this network cannot show 80 Gbps. The leader used 0.4 cores and 140 MB, and no VM more than 63% of its cores.
The job resent 2.5 GB.

