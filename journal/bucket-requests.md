# Concurrency, timeouts and part size for buckets with real latency

## Problem

256 requests at 200 ms allow 1,280 objects/s, and each 503 halved that number. One unanswered request cost 2 minutes. Failing reads
took 527 s to surface, because 16 probes each waited out their own retries in a second retry layer.

## Throttle

[A later design](bucket-throttle-baseline.md) replaces these factors. The limit falls only if over 2% of a round is throttled. Its ceiling follows the lowest latency, up to 1,024 requests; a mean would
include the queueing that the limit itself causes.

In virtual time, against a limit of 500 requests/s, falling by half the throttled share and growing by 25% got 15.8% of the requests
throttled. Falling by the whole share, and growing by 5% after the first decrease, passes the test's bound of 15%.

## Timeouts

A request has stalled after eight times the longest recent wait for a byte, and at least 4 s. Each stall doubles that, so three end
within 28 s. An unanswered write now ends its job after 6.2 s. Once all requests have failed for 20 s, each queued one gets a single attempt.

## Part size

For B bytes, a fee f per part, a price p per byte and L lost parts, the cost B f / s + L p s is least at s = sqrt(B f / (L p)). With
L = 1,024 that is about 70 MB for the main job. Memory binds first: at 87 MB/s a 32 MiB request lasts 0.5 s, which would fill a
10 Gbps gateway's receive pool. Requiring 64 parts per buffer gives 16 MiB there. 32 MiB was not measured.

## Measurements

One gateway at each end, and an S3 server that checks every byte, with 87 MB/s per request and 0.1% of status 503. The 32-core machine
had a load average of 140 to 320 from other work, so the absolute rates are lower bounds.

| Run | hopcopy | Compared with |
|---|---|---|
| Objects of 55 kB at 200 ms, median second | 1,844 and 2,045 objects/s | c4617ce: 167 |
| The same at 600 ms | 1,356 objects/s | 1,707 if all 1,024 requests carried objects |
| 602 objects, 0.69 GB, at 100 ms | 16.6, 13.9 and 12.8 s | rclone's defaults: 54.9, 53.6 and 53.0 s |
| 30,004 objects, 4.5 GB, at 100 ms | 38.0, 35.3 and 31.6 s | rclone with 1,024 transfers: 55.5, 32.2 and 31.9 s |

The goal of 2,500 objects/s at 200 ms was missed under that load. A gateway needs 0.6 CPU-ms per object and got about one core. The run at 600 ms
suggested 4,000 on an idle machine, where [two later runs](../docs/performance.md#listing-a-bucket) reached 4,800. That run also spent 41 s outside the transfer, the time of about 65 sequential requests.
