# CPU time of a relay

## Problem

One relay on two cores needed 0.75-1.34 CPU-s/GB, against a target of 0.9. Figures are the relay's CPU-s/GB in
`bench/unshaped -scenario relay`, on one of two 32-core AMD EPYC guests:

- **Idle**, without AVX-512, 16 GB. The relay is the bottleneck. Variants alternate, and each comparison had a new VM.
- **Shared**, with AVX-512, 6 or 8 GB on 6 cores at a load average of 30 to 190. The relay is half idle. Single runs.

| Profile | Send | Receive | CRC | Page faults | Runtime monitor | Other | Total |
|---|---|---|---|---|---|---|---|
| Shared, before | 0.42 | 0.20 | 0.08 | 0.35 | 0.04 | 0.18 | 1.27 |
| Idle, up to CRC-32C below | 0.50 | 0.24 | 0.07 | 0.01 | | 0.09 | 0.91 |

In the second profile the kernel's two copies are 0.42, and wake-ups and timers about 0.1. Profiling adds about 0.1.

## Adopted

| Change | Effect |
|---|---|
| Socket calls that bypass the Go scheduler (`socketio`) | Shared: 1.05 to 0.94, and 15,000 instead of 42,000 context switches |
| On a short path, the jitter and hold parts of a relay's window have 8 chunks each, instead of 32 and 64 | Shared: RSS 0.61-0.78 instead of 0.72-1.03 GB. The rest is retention of what the destination queues. A direct copy on the idle machine has 37.9-39.5 Gbps, and 38.8-39.5 with 32 chunks |
| The CRC is summed from fragments while they are in cache | Not measured alone. With the two rows above, idle: 1.02 (first copy of the VM), 0.85, 0.75 against 0.88, 0.83, 0.81, so no gain |
| CRC-32C, which has an instruction | Idle: 0.07 instead of 0.145. With the rows above, 0.76, 0.81 against 0.86, 0.95 |
| `SO_RCVLOWAT` wakes a reader once per fragment | Idle: 1.03 (on a contended host), 0.76, 0.78 against 0.92, 0.77, 0.77, so none for a relay. A whole direct copy needs 4.43, 4.53, 4.50 against 4.53, 4.58, 4.60 |
| Fragments of up to 1 MiB, and 10 instead of 5 ms of unsent bytes in a socket | Idle: 0.80, 0.68, 0.71 against 1.03, 0.76, 0.78 |
| No CRC on a hop from the source to a leaf | Shared: 0.05-0.08 less in the profile of each end of a direct copy |

All changes together gave 0.80, 0.68 and 0.71 against 0.96, 1.03 and 0.86. On another VM, whose host became contended after
the first pair, they gave 0.69, 1.15 and 1.00 against 0.80, 1.49 and 2.16. With one VM per region at scale 0.15, long shaped
links deliver 97.4% and 96.5% of the plan on the shared machine (seeds 1 and 3; earlier 97.4% and 97.0% on another).

The first guess was page faults and a working set beyond the caches. That holds behind a slow destination. When the relay
is the bottleneck, its time follows the number of fragments and the CRC instruction instead.

## Not adopted

| Option | Result |
|---|---|
| Sending by reference with `vmsplice` and `splice` (commit "socketio: try sending payload by reference") | Idle: 0.75, 0.79 against 0.76, 0.81. Shared: 0.98 and 1.18 against 0.94 and 1.05. Pinning pages and 4 KiB socket fragments cost what the copy did. A retransmission could also read a buffer that holds later plaintext |
| Fragments of 2 MiB and 20 ms; of 4 MiB and 40 ms | On a contended host: 1.02, 0.89, 0.77 and 0.98, 0.91, 0.88, against 1.58, 0.86, 0.81 |
| A reader yields after each fragment, so that chunks complete in order | Idle: 0.80, 0.81 against 0.85, 0.75 |
| That, with a window of about 6 chunks, to keep them in the L3 cache | Idle: 0.83, 0.81 against 0.76, 0.81. Forwarding single fragments was therefore not built |
| A destination holds 16 instead of 64 chunks | Shared: RSS 0.32 instead of 0.52 GB, at 0.99 against 0.94. It would shorten the batches of a durable commit |

A relay could skip the CRC too, which would save 0.07. A corrupt chunk would then be paid for on every later hop.
