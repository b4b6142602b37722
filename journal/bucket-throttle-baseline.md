# Telling overload from errors that a bucket sends at any load

## Problem

With status 503 on 10% of requests, whatever the load, b480bf6a reached 1-11% of its rate. Its limit fell in every round with over 2% of
throttled responses, down to one request, and nothing tested whether a decrease had helped. The goal was 90% of the rate, while
an overloaded bucket still throttles under 5% of the requests.

## Method

`loadScenario` in `internal/store/bucket/throttle/load_test.go` runs real throttles against a token bucket and independent errors for three
virtual minutes. A cell is the percentage of the possible rate, then the percentage throttled, from one run with one seed. The cells for many
gateways vary with goroutine order: two runs of D gave 2.4% and 2.7% in the last row.

| Scenario | b480bf6a | A | B | C | D | Chosen |
|---|---|---|---|---|---|---|
| 10% errors, 200 ms, 1,024 senders | 0.4, 9.6 | 87.8, 10.1 | 91.3, 10.1 | 97.4, 10.1 | 97.3, 10.1 | 88.1, 10.1 |
| 10% errors, 100 ms, 16 senders | 8.3, 9.2 | 93.2, 9.8 | 94.8, 9.8 | 93.7, 9.8 | 92.9, 9.8 | 89.7, 9.8 |
| 10% errors, 1 s, 64 senders | 8.2, 9.3 | 95.1, 9.9 | 95.5, 9.9 | 94.0, 9.9 | 92.5, 9.9 | 92.5, 9.9 |
| 10% errors answered in 10 ms | 1.5, 9.6 | 98.5, 10.1 | 93.8, 10.1 | 98.4, 10.1 | 98.2, 10.1 | 97.8, 10.1 |
| 2% errors | 97.2, 2.0 | 99.6, 2.0 | 99.4, 2.0 | 99.4, 2.0 | 98.1, 2.0 | 98.1, 2.0 |
| 4% errors | 8.4, 4.1 | 98.1, 4.0 | 98.6, 4.0 | 98.4, 4.0 | 98.3, 4.0 | 98.3, 4.0 |
| 30% errors | 0.8, 30.1 | 90.9, 30.2 | 97.3, 30.1 | 96.9, 30.1 | 96.7, 30.1 | 96.5, 30.1 |
| Limit of 500/s, 200 ms | 95.2, 4.5 | 99.9, 3.9 | 100.1, 2.9 | 100.1, 2.2 | 100.1, 2.2 | 100.1, 2.2 |
| The same, rejected in 10 ms | 90.3, 5.8 | 81.0, 9.5 | 98.1, 5.8 | 96.8, 4.5 | 96.8, 4.5 | 96.8, 4.1 |
| Limit of 100/s, 50 ms | 99.5, 11.2 | 98.8, 6.7 | 98.9, 5.7 | 97.1, 4.5 | 97.1, 4.5 | 97.1, 4.5 |
| Limit of 1,000/s with a burst of 1 s | 95.0, 6.9 | 61.7, 19.6 | 100.5, 3.5 | 100.5, 2.5 | 100.5, 2.5 | 100.5, 2.5 |
| 8 gateways share 3,500/s | 99.8, 5.2 | 100.1, 8.6 | 100.1, 4.7 | 100.1, 2.5 | 100.1, 2.4 | 100.1, 2.2 |
| 32 gateways share 3,500/s | 100.0, 5.7 | 100.0, 47.6 | 100.0, 25.2 | 100.0, 41.8 | 99.9, 15.9 | 99.8, 4.5 |
| 10% errors and a limit of 500/s | 1.4, 23.2 | 22.6, 11.7 | 97.2, 12.3 | 94.4, 13.1 | 97.0, 12.9 | 91.5, 13.2 |
| 10% errors, 8 gateways share 2,000/s | 4.3, 10.0 | 99.2, 22.7 | 99.7, 30.7 | 100.0, 28.2 | 99.1, 16.3 | 99.0, 14.9 |
| 8 gateways share 2,000/s after 20% errors end | 99.9, 5.7 | 99.6, 13.5 | 99.9, 10.1 | 100.0, 23.1 | 100.0, 2.7 | 100.0, 1.5 |

## Options

All of them measure the baseline at half the load once the limit has halved without ending the throttling.

- **A** then restarts at 256 requests, and measures again at each full minute. One false baseline overloads the bucket for the other gateways, which
  measure false baselines in turn. A baseline of 7% for a true 10% kept the limit falling. Growth that accelerated without a bound drained a large burst, and the limit then fell to 3.
- **B** restores twice the earlier limit, adds a margin to the baseline, bounds growth at 10% and a decrease at 25%, and ignores responses until three quarters of the requests from before a decrease have ended.
- **C** also grows more slowly, and measures again after 16, 32 and 64 s on each gateway's own timer. This is the plain "keep a decrease only if the share falls".
  It fails with a shared limit: one gateway's decrease does not change the share, so each confirms its own false baseline.
- **D** is C with the probes at multiples of those periods on the wall clock. That alone takes the last row from 23.1% to 2.7%.
- **Chosen** is D, but restores only the earlier limit. That takes 32 gateways from 15.9% to 4.5%, and costs up to 9 points of rate under independent errors.

## What failed

- Ending a series of decreases after 64 clean responses: 2% errors were never measured, and the rate fell to 61-68%.
- Probing only after the limit had fallen to a quarter, in a variant between A and B: 37% of the rate with 1,024 senders.
- Probes by every gateway that has seen throttling, in B: 35% throttled with 32 gateways.
- A first period of 8 s, in D: 9.3% with 32 gateways, and under 90% of the rate with 20% of quick errors.
- Waiting only for requests from before a decrease froze the limit if they stalled. Later responses now count a little too. That moved the first row from 94.8% to 88.1%; the cause was not traced.
- Restoring twice the limit exceeded the capacity of the slot channel and deadlocked. The scenario with 1,024 senders covers the ceiling.

## Limits

The committed tests use other rates and latencies than the table. Two failed at first, at 89.1% and 88.5%, and influenced the choice, so they are not a clean holdout.
A probe costs about 300 requests, which is why 16 senders stay just under 90%. Clock skew between gateways was not simulated; skew above a probe's duration should behave like C.

## A real job

4,000 objects go to an S3 server with 100 ms of latency, and 10% of the requests get status 503 from 5% of the job on. The plan has 108 objects/s.
The rate is that of the second half of the faulty period, so it includes catching up. The builds ran alternately on a loaded 32-vCPU guest.

| Build | Objects/s | Share of the plan | b480bf6a in the same runs |
|---|---|---|---|
| Chosen | 97.1, 87.1, 100.1 | 90, 81, 93% | 2.7, 2.3, 2.6 |
| With the later changes below | 118.3, 105.7, 106.3 | 110, 98, 98% | 3.6, 1.7, 2.3 |

An earlier figure of 113-120 objects/s for the chosen build came from runs that overlapped, and were not alternated.

## Later changes

Percentages of the possible rate under 10% errors, and throttled by an overloaded bucket, over six to eight seeds:

| Change | 16 senders, 3 min | The same, 35 s | 32 gateways share a limit |
|---|---|---|---|
| Chosen, one seed | 90 | 66 | 1.4 |
| Probes at 75% of the load; no further halving for the first | 92-99 | 72-96 | 1.1-4.7 |
| Also the first probe at 75%, restoring the earlier limit (rejected) | 96-98 | 91-96 | 6-10 |
| **The first at 60%, a tolerance of one sampling error, and halving from 50% throttled** | 96-98 | 82-96 | 1.1-4.7 |

- Ending a probe after 12 throttled responses let gateways confirm each other's false baseline: 12% throttled in one seed.
- Growing within a long round made an overloaded bucket throttle 13-39%.
- Errors from the start of a job met its sequential requests, and left the limit at 1 when the data came: a job of 29 s took 8, 46 and 127 s more. Nearly
  sequential requests now lower no limit, and it takes 4-17 s more. Part of that is the retries themselves.
- **Open:** a probe that underestimates the baseline slows growth for a minute. One of eight seeds with 1,024 senders got 63%, and the others 93-94%.
  Two gateways that share only 50 requests/s are throttled 6%.

## Errors among the first requests

One of three real jobs with 10% errors took 114 s instead of about 50. In virtual time, 10 of 48 jobs took 14-32 s more than the 47 s without errors. A trace showed three errors among a job's first 16 requests, which counted as certain
overload and dropped the unused limit from 256 to 10. The probe then restored only that, and under a baseline the limit grows by a tenth per 280 responses.

A cell has the percent of the possible rate in the 35 s after a light start, for 24 seeds, or the percent throttled by an overloaded bucket.

| The first decrease needs 16 throttled responses | 200 senders after the start | Gateways that share a limit |
|---|---|---|
| Never | 1-2 for five seeds, and 76-98 | 8 with 64 senders: 3-7. 32 with 24 senders: 2-5 |
| While half of the limit is unused | 88-99 | 8 with 64 senders: 3-9, mostly 7 |
| Below 32 concurrent requests | 88-99 | 32 with 24 senders: 3-11 |
| **Below a mean of 8 concurrent requests** | 86-99 | 32 with 24 senders: unchanged. With 6 senders: 1 instead of 3-5 |

Afterwards the slowest of 48 jobs took 53 s; other changes had shortened each by about 3 s. Resuming the growth whenever a probe raises the baseline gained nothing.

**Open:** 1,024 senders at a latency of 1 s get 77-87% under 10% errors. Eight gateways with 24 senders each are throttled 2-9%, and one gateway up to 14% in its first 30 s.
