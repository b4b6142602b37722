# Metering spend below TLS

## Problem

The bill must never exceed the cap, and a provider may bill what the kernel adds: headers, ACKs and
retransmissions. No `Write` call causes the last two. All figures are from a shared 32-core AMD EPYC guest.

## Design

- `Write` debits the bytes and one header (66 B, or 86 B for IPv6) per segment, and then writes.
- Each socket holds back one retransmission of its unacknowledged bytes, eight timeout retransmissions of
  one 1460 B segment, and 16 ACKs.
- The kernel's counters are read every 200 ms, at close, and every 10 ms while a call waits for money. What
  they show beyond the debits is charged. Nothing is refunded, so spend is monotonic.
- `Close` resets the socket, because after an orderly close the kernel retransmits where nobody can count.
- A debit takes its cost and its hold together or takes nothing, and halves the write until it fits.
  Fifty writers finish 13 MB on grants of 30 kB, without deadlock and within 3% of the payload's cost.

A write costs 143 ns and no allocation; eight threads that do nothing else complete one per 290 ns. At
10 Gbps and 256 KiB per write that is under 0.2% of a core, so the meter has a single mutex.

## Who pays for ACKs

Prepayment by the sender was considered and not built: ACKs are billed at the reverse direction's price,
which the sender does not know. Each end pays for what its own kernel sends.

The first version stopped heartbeats and reads on an empty grant. A gateway that waits for money would then
appear dead, and its chunks would be paid twice. Writes of up to 1 KiB and ACKs may now use a third of the
prepaid control allowance.

## Check against interface counters

One connection in a network namespace at MTU 1500, without segmentation offload, with a socket filter that
drops packets in both directions. Bytes per payload byte for 16 MiB, summed over both ends after close:

| Loss | Write size | Interface | Meters |
|---|---|---|---|
| 0 | 256 KiB | 1.0919 | 1.1057 |
| 1% | 256 KiB | 1.0899 | 1.1004 |
| 5% | 256 KiB | 1.1375 | 1.1489 |
| 0 | 512 B | 1.2199 | 1.2586 |
| 1% | 512 B | 1.2086 | 1.2394 |
| 5% | 512 B | 1.1520 | 1.1681 |

ACKs cost about as much as data headers here. A reserve that allows only for the headers' 4.6% is too small.

## Wrong guess: loopback overhead is 0.2%

One bulk connection cost 0.37%, and 0.95% under load. A whole job (318 MB, 30 gateways, `--scale 0.005`)
spent 4.8% more than its invoice. `ss -ti` in a repeat showed 187,000 segments for 486 MB on 5,000 sockets,
of which 135,000 had no payload, and 2.7 MB of retransmissions on an interface that loses nothing.

| Version | Spend above invoice, three runs alternated with the neighbouring row |
|---|---|
| First | 4.59%, 5.14%, 4.65% |
| Larger emulator blocks (link-shaping.md) | 2.56%, 2.40%, 3.04%; then 2.32%, 2.43%, 2.38% |
| Also no segment reconciliation on loopback above a 9000 B MSS | 1.00%, 1.00%, 0.99% |

The second change charges only the stated factor for segments that no network could carry. Loopback at
MTU 1500 and every other interface are still reconciled. The remaining 1% was not broken down.

## Limits

- Between two samples, retransmissions are covered by the hold, not by the reported spend.
- A peer connection whose kernel outspends its hold, the grant and half the allowance is reset. A frozen
  process cannot do that.
- Resets that answer packets after close are not counted exactly: each socket pays for three extra segments.
- A failed dial leaves no socket to read. It pays for one SYN and one answer per second, and is canceled when
  the next one is not affordable.
- The macOS counters compile and were not run.
