# Listing a bucket in parallel

[The cost of a listing](listing-cost.md) has since changed the window, and [Listing in shards](sharded-listing.md) has replaced the bisection.

## Problem

A page has 1,000 keys and takes 150 ms, so 90 M keys take 225 minutes in sequence, and no byte moves before the listing
ends. Extrapolating a split name from one page was 2 to 10 times faster than that. Three minutes need 75 times. The
comparison needs the keys in order, and each request is billed.

## Design

| Option | Outcome |
|---|---|
| Walk directories with a delimiter | Not built: a flat prefix has none, and directories of two files cost 500 times the requests |
| Several gateways, with a checkpoint per range | Not built: the limit is latency, not one VM, and segments, receipts and inventories all assume one order |
| **One ordered stream over a window of ranges** | The single checkpoint stays, and a crash loses only the window |

- A range splits its own remainder, and the ranges nearest to the consumer get the request slots.
- The split name is the arithmetic midpoint over the characters seen so far at each (component, offset). Text that all
  names share then takes no room.
- Where that finds nothing, or the space is unexplored, it is the end of a prefix whose length is bisected.
- A range continues until it overlaps the first key of the next one. Guessed names therefore decide nothing about the
  result, and a server that starts a listing late loses no key.
- Each useful page earns one split, which bounds the requests at twice the sequential ones.

## Window and split rate

90 M keys in virtual time, 192 requests in flight, 75-225 ms a page, pages counted as 49 kB, eight key shapes:

| Window | Pages between splits while all slots are busy | Seconds | Requests against sequential |
|---|---|---|---|
| 64 MiB | 4 | 295-607 | 1.24-1.57 |
| 64 MiB | 2 | 145-323 | 1.23-1.59 |
| 64 MiB | 1 | 123-174 | 1.33-2.00 |
| 256 MiB | 2 | 92-141 | 1.19-1.55 |
| 256 MiB | 4 | 92-124 | 1.12-1.31 |
| Unbounded | 4 | 88-126 | 1.10-1.31 |

A page is 141-204 kB of objects, and 48-52 kB as gob with S2. The first guess was that the window must spill to disk;
the table shows that a few thousand pages suffice. zstd replaced S2, because its entropy coder also shrinks the
hexadecimal ETags: a page is 29-31 kB.

Choosing 64 MiB and an interval of 2 from that table was a wrong guess. With zstd and the start-up rule below:

| Window | Interval | Seconds |
|---|---|---|
| 64 MiB | 2 | 168-406 |
| 64 MiB | 1 | 107-197 |
| **128 MiB** | **1** | 97-146 |
| 128 MiB, with the start-up rule for only 200 requests | 2 | 90-1,078 |

So every page splits its range. The window shrinks with the concurrency on a machine of under eight CPUs.

## Start-up

Speedup over the first 300 pages:

| Rule | UUID directories | Cromwell | Sample directories |
|---|---|---|---|
| Midpoint first | 4.0 | Above 4 | Above 4 |
| Prefix end first in unexplored space | 13.0 | 1.9 | 2.9 |
| The same, with a shorter prefix after each success | 13.0 | 10.5 | 11.8 |

The midpoint cannot reach characters that it has not seen. The second rule split off one small directory at a time.

## Skipping key ranges

A restarted listing needs about 30 round trips to regain its rate, in which a running one passes 2 M keys.

| Option | Outcome |
|---|---|
| Seek to every selected key | Not built: a list of every 20th key would take one round trip each |
| Seek only after 2 M useless keys | Not built: each weekly job would list 2 M keys for nothing |
| **Seek at the first gap, and double the threshold with each seek** | One week of 2,000 keys among 52 lists at most 4,000 source keys, and under two inventory pages of 16,384 |

A seek in the source enters one directory level at a time. A direct one would pass an unreadable ancestor without
reporting it. A destination is skipped only where the job can retire no receipt, so a source that holds only the new week,
copied without a glob into the common root, still compares all earlier weeks: that is how removed objects are counted.

## Hashing in place

The hasher reserved 2 MiB for even the smallest object, which allowed 32 reads, and MD5 read one range at a time. It now
reserves the real size, has 256 objects in progress, and reads ahead. It then ran on one gateway per store. By
arithmetic, 90 M objects at 100 ms take 9.8 h and 100 TB at 25 Gbps take 8.9 h, against 2.8 h for the copy. It is now
[spread over the fleet](fleet-hashing.md).

## CPU time

The AWS SDK decodes a page in 20.8 ms, and a scanner for plain `Contents` elements in 4.5 ms
(`go test ./internal/store/bucket/s3 -bench DecodePage`). A dry run of 4.5 M keys against a generated S3 server went from
23.2 s and 130 CPU-s on the source gateway to 12.3 s and 59 CPU-s, in one run each on a loaded 32-core guest.

The one attempt at 90 M keys on real processes is not a valid timing: at a load average of up to 300 the gateway got two
cores, and had listed 77 M keys when it was stopped after 520 s. It had used 1,069 CPU-s. Its resident memory reached
3.8 GB within the first 37 CPU-s, and was 3.5 GB at the end.
