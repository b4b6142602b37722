# Key ranges with their own request limits

## Problem

A bucket limits each key range by itself, and does not say where they are. With five ranges, of which one held 40-60% of the keys, a job ran at 40-61% of
that range's limit. Segments went in key order, so one range worked at a time, and one limit of concurrent requests served all names.

## Design

- A job with a bucket and without sentinels spreads its dense segments in proportion to what remains, so the busiest range has the most from the start.
  After a rollback such a job inspects every remaining segment. A job with sentinels keeps its order unless it is large enough for the [ramp](dispatch-order.md).
- The throttle pairs each throttled name with the name that was sent just before it. Under one limit the two are interchangeable, even in bursts, so
  McNemar's test finds a boundary. A test of throttled shares per interval was rejected unbuilt, because batches of adjacent keys make bursts look like ranges.
- That needs mixed traffic, so the queue alternates between its oldest request and a random one.
- The 1,024 slots of writes that assume an absent key are now taken after the range's slot. One range had held them all.

## What failed

| Step | Busiest range, % of its limit | Cause |
|---|---|---|
| Splits only | 86-100 | A boundary falls anywhere between two batches, so one real range gets two limiters, and the smaller starves at one request |
| Merging any two throttled neighbors after 5 s | 64-100 | It merged distinct ranges too. A retry also waited over 20 s in the queue, timed out, and failed its chunk |
| Retries first; merging limits that differ 2.5 times | 50-101 | A limiter that holds four ranges is legitimately four times as large. A limit that had collapsed took 20 s to return |
| Fast growth after 2 s without throttling | 51-101 | It made an overloaded bucket throttle 9-22% |
| Fast growth only below a third of the earlier useful concurrency; merging only a starved limiter; halving from 50% throttled | 92-100 in jobs of 40 s or more; 60-101 in jobs of 11 s | |

## Results

Whole jobs in virtual time (`go test ./test/linerate -v -run MeasureUneven -fault-runs 3`), from the first write to the last:

| Keys per range, thousands | Limit per second | Busiest range | Throttled |
|---|---|---|---|
| 6, 1, 1, 1, 1 | 200 | 93, 98, 98% | 9-12% |
| 5, 5, 5, 5, 30 | 500 | 100, 100, 95% | 6-8% |
| 10, 25, 5, 5, 15 | 700 | 99, 100, 100% | 5-8% |
| 30 | 1,000 | 100-101% | 5-6% |

The throttled shares include the first second, in which 256 requests meet a much lower limit. Afterwards one range throttles about 2%.

## Limits

- The other ranges reach 79-100% of their own limits while the destination holds all batches. With ten batches in flight they get 18-37%: they keep their
  proportion, and wait for the same credit. The job's time is the same.
- A profile's `store_writes_per_second` describes a bucket of one range. A job that is too small for the ramp is planned and paced at that rate, so it gets 40-60% of the
  busiest range's limit even if the bucket is already split. The 40-61% above were measured with such a profile, so they do not isolate the old order and throttle.
- Nothing ran on real processes or against a provider.
