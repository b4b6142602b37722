# Receivers divide their ingress

## Problem

With a few peers per link, 252 single-core gateways on separate machines kept 73% of `iperf3`, with processors that were half idle. With parts sent
as pieces, 64 of them kept 60%. Every gateway blamed its CPU, which was false: on one core, any timer that fired with the monitor's tick counted as
a waiting goroutine. That test now also requires that the process uses half of its cores.

The pacer's samples per peer showed the cause. Retransmissions belonged to receivers, not to senders: one destination had 1,635 and four had none, at mean
rates from 96 to 210 of 250 Mbit/s. A sender with pieces for only one or two of its five peers gave them its whole link, and five such senders
overflowed that ingress. Each then lowered its whole link, and a pacer recovers by 0.5% per sample. Busy hosts also add 20 to 50 ms to the round trip, which passed for a queue.

## Trials

Sixteen gateways per region (`bench/fleet`, the `large` profile with 16 hosts), one run of 40 to 110 s each, on the same machines. `iperf3` carried 3.99 Gbps.
Rates are steady ones. Retransmitted bytes are those of all links over the whole run, where they were computed.

| Variant | Of `iperf3` | Retransmitted |
|---|---|---|
| Pieces, with the earlier pacer (two runs) | 60%, 63-69% | 0.22% |
| Delay ignored; only loss lowers a link | 66% | |
| A link reacts only to what all its peers show, and makes up 40 ms of lateness | 69-74% | |
| Link rates frozen at the profile | 82% | 1.9% |
| The same without any limit per peer | 83-86% | 5.4% |
| Receivers assign rates; the earlier link pacer | 73% | 0.26% |
| Receivers assign rates; link rates frozen | 85-87% | 0.87% |
| From here on, sources choose the target with the least backlog. Tighter assigned rates; links react only to loss that all peers show | 87% | 0.25% |
| The same with frozen links, which make up 60 ms of lateness | 86-89% | |
| Delay and loss under 2% ignored up to the coordinator's latest estimate | 77% | 0.25% |
| **The same up to the highest estimate; the ingress probes only every ninth second** | **86%** | **0.13%** |

Neither half suffices. Assigned rates alone gave 73%, and a link that never slows 82% at 1.9% more bytes.

## Design

Ten times a second, a receiver divides 96.5% of its estimated ingress max-min fairly by the rates that it measures, and tells each sender a changed limit.
It alone sees the sum in time: the shapers hold about 50 ms, and a sender's sample takes 400. A full receiver allows 8% more for one second, and keeps what arrives, so a low estimate costs about 15 s.

While a fifth of its timers run late, and up to the highest estimate of its capacity, a link ignores delay and less than 2% loss. Above it, every signal counts as before. Heavy loss that forces it below 70%
of the estimate ends the tolerance. The price is in the fluid model: on such a host, a link that is overstated by 5 to 40% retransmits 0.6 to 1.0% while it is saturated.

Rejected by reasoning: a window per session needs the depth of the provider's buffer, and a rate per peer from the sender's own samples is eight times too slow.
The least loss among peers misses a full link, because 8 peers of a 280 Mbit/s link send only 30 of these segments per sample.

## Wrong guesses

- That ignoring delay would suffice. It gained 6 points, because the loss was real.
- That the coordinator's estimate is a safe floor. It is measured from the paced rate, so a link that had slowed once was told that this was its capacity.
- That a receiver can always allow 4% above what it measures. One that is really full then loses 4% for good.
- That a floor under the probes is harmless. With 0.5% random loss the pacer could no longer run the experiment that identifies it, and stayed at half of the link.
- That the tolerance is harmless on idle hosts. On the main job's 56 gateways, whose destinations have 30 senders each, it retransmitted 1.96% and raised the bill by 1.7%.
  In runs of 100 s, tolerating 0.3% instead of 2% gave 0.83%, and tolerating only on a busy host, which is the present rule, 0.75%.
- That an ingress may follow a falling estimate, and that a link need only probe when it is 93% full. With a profile three times too high, the job sank to a third of `iperf3` and stayed there.
- That a backlogged link below its rate lacks connections. On 252 machines, relays that lacked CPU time went from 60 to 300 descriptors, and the job from 92% to 76%.
  A link now widens only while it waits for TCP.

## Retransmissions of the main job

Its fleet retransmitted 0.75% of its bytes, where the release had 0.1-0.3%, on the links into the full destinations. The suspects were the 10% by which the limits of
40 senders add up to more than the ingress, its probe, and the 25 ms that a late sender makes up. One machine's emulator has no shared queue that drops packets, so the
question needed the `main` profile's 60 machines. Each run was stopped after 70 s, so no copy was complete; the bucket server reported no corrupt object.

| One change, one run | Retransmitted: all links; into West, East once steady | Steady Gbps at West |
|---|---|---|
| None | 0.45%; 0.26, 1.19 | 7.22 |
| **No probe** | **0.28%; 0.07, 0.55** | 7.28 |
| 10 ms of lateness | 0.43%; 0.48, 0.70 | 7.55 |
| 2% room to grow per sender instead of 10% | 0.37%; 0.03, 1.14 | 7.28 |
| Limits fall in proportion to the excess of arrivals over the capacity | 0.65%; 0.46, 1.04 | 7.49 |
| No probe, and limits add up to at most 1.02 times the capacity | 0.09%; 0.01, 0.07 | 7.24 |
| No probe, 93% instead of 96.5% of the ingress, and at most 1.04 times that | 0.12%; 0.01, 0.08 | 7.16 |

One host withheld 32-46% of an East gateway's cores in the first five runs, which probably explains that column. A run without any limits failed to start.
The two candidates then alternated with the unchanged code. The counters of one machine in each of four regions are missing from all nine runs.

| Three runs each | Retransmitted | Steady Gbps, mean of both destinations |
|---|---|---|
| A probe every ninth second | 0.54, 0.50, 0.34% | 7.58, 7.62, 7.58 |
| **Each failed probe doubles the interval, up to 128 s** | **0.18, 0.17, 0.47%** | **7.56, 7.60, 7.49** |
| That, and limits add up to at most 1.06 times the capacity | 0.12, 0.20, 0.12% | 7.21, 7.34, 7.16 |

In the run with 0.47%, a host withheld 37% of a West gateway's cores. A run of 70 s still has four probes, and a long job one in 129 s.
The bound on the sum costs 4% of the rate, because a sender uses only about 92% of its limit, and saves about 0.1% of the bytes. It is the commit "pacing: bound the sum of the limits of an ingress", which the next one reverts.
Feedback on the arrivals was a wrong guess. They cannot exceed the real capacity, so they show at most 3.6% of any overload.

## What stands in the way

A receiver whose host pauses it loses what arrives meanwhile, whatever the limits.

On large fleets, the relays' single core. At 86%, the gateway takes 14% of it, the kernel and the tunnel 51%, and the host withholds 17%.
