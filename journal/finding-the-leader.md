# Finding the leader without a grant

## Problem

After [15 s without a leader](host-pool.md), two gateways never reported to the next term. Control traffic is billed,
and a gateway without a leader gets no grant. Once its chunks have used the grant, it has only its control allowance
of 64 KiB. It polled each coordinator twice a second with `Attach` and a full report, and when the allowance was
spent, the meter blocked the write that would have reached the new leader.

The logs of that run are gone, so this is a reproduction of the symptom and not proof of that run's cause.

## Measurement

One relay with an exhausted grant, a 64 KiB allowance and three scripted coordinators, on loopback, one run each.
The figures are billed bytes until the first report to the next leader, including two TLS handshakes.

| Time without a leader | Polling `Attach` | `AwaitLeadership` |
|---|---|---|
| 2 s | 31,980 | 18,620 |
| 6 s | 49,610 | 20,870 |
| 10 s | 62,730 | 22,920 |
| 15 s | No report within 3 s | 24,880 |
| 30 s, the longest automatic lease | No report within 3 s | 30,560 |

A busy gateway fails sooner than this relay: its reports are larger, and signalling to peers may use a third of the allowance.

## Options

| Option | Result |
|---|---|
| A larger allowance | Not built. Every VM prepays it, so it raises the lowest accepted cap. |
| A longer backoff | Not built. It delays every leader change. |
| Send the report only after the response headers of `Attach` | Not built. A released coordinator sends no headers before the first report, so mixed versions would deadlock. |
| An empty call that the coordinator holds for up to 2 s, until it leads | Chosen: 0.43 KB/s instead of 4.4 KB/s. It adds one round trip to a reattachment. |

The call also waits for the event loop, so a leader with a blocked commit answers with an error and keeps the
connection. A frozen process still costs a TLS ClientHello every 2.5 s.
