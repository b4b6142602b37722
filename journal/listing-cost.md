# The cost of a listing

## Problem

A rerun of 1 M keys made 1.8 times the list requests of one sequential listing of the source and two of the destination, and the source
gateway used 14 CPU-s per million S3 keys. The goals were 1.15 times and 7 s. A glob with `{a,b}` or `--publish-last` listed the whole source.
All times on real processes are from a 32-vCPU AMD EPYC guest with a load of 100 to 300, and are single runs.

## Requests

Every page split its range. A split wastes half a page where two ranges overlap, and a whole request if the new range is empty.
The table has the speedup over a sequential listing in virtual time, at 150 ms a page, as the range over the eight key shapes of `rangelist_test.go`.

| Rule | 0.3 M keys | 5 or 10 M | 40 M | Requests against sequential |
|---|---|---|---|---|
| Every page splits (until "store/bucket: list with a tenth more requests than a sequential listing") | 10-13 | 76-111 (10 M) | 90-134 | 1.3-2.0 |
| A budget of 0.1 wasted requests per page | 2-3 | Not run | Not run | 1.10 |
| The same, if the last page's density implies 8 more | 2-6 | 11-61 (5 M) | 26-149 | 1.08-1.10 |
| The same, if the last 256 emitted pages imply 16 more, or after 8 pages | 2-10 | 44-104 (10 M) | 40-144 | 1.05-1.10 |
| The same, with an initial waste that follows the latency | 6-10 | 23-102 (5 M) | Not run | 1.17-1.37 at 0.27 M; 1.08-1.14 at 1 M |

- One page inside a small directory makes any remainder look huge, so the budget went on splits of nearly empty ranges. The emitted pages correct that.
- A fixed initial waste of 16 gained almost nothing: finding the level at which names vary takes that many empty probes.
- Without the last rule, a real listing of 270,000 keys took 17.7 s instead of 8.4. Splitting every page for the whole initial waste, instead of half of it, left
  nothing for 1,000 pages: the Cromwell shape fell from 13.6 to 4.5 at 1 M keys.
- **The trade-off is real.** Keys in directories of a few pages list two to three times more slowly in one stream. Shards make up for that.
- The window now grows only by pages for which the consumer has waited. A caller that reads one page causes one request.
- The order probes of a compatible server count as waste.

An unchanged rerun of 400,000 keys on loopback made 439 + 915 requests for 1,200 pages, which is 1.13 times. That run preceded the last rule and the sharded
passes. Later, a first job of 100,000 keys made 125 + 342 requests, against 200 + 242 for b480bf6a: fixed requests dominate at that size.

## CPU time

| Decoding 1,000 entries | SDK | Before | Scanner |
|---|---|---|---|
| S3 | 19 ms | 4.5 ms | 1.5 ms |
| Azure, with 17 properties | 60 ms | The SDK | 4.1 ms |
| Cloud Storage | 5.8 times the scanner | The SDK | |

Each scanner accepts only the plain form, leaves anything else to the SDK, and is fuzzed against it. Waiting pages use a prefix encoding instead of gob, and
stay uncompressed up to 8 MiB.

A dry run of 3 M S3 keys took 8.1 CPU-s per million against 15.9 for b480bf6a: **0.51, where the goal is 0.50**. Reruns of 400,000 keys took 6.2-8.2. Scanning was then 30% of the
profile, zstd 8%, TLS 8% and allocation 14%. A faster search for the end of an entry and two fewer allocations followed, and were not timed.

## Selections

| Selection | Before | Now |
|---|---|---|
| Three of 100,000 directories by `/{a,b,c}/` | All keys | 3,026 keys |
| One of 100 directories with `--publish-last` | The whole source | 44 requests, against 40 without the option |
| Up to 1,000 keys of a bucket by `--files-from` | Seeks with a doubling threshold | One read per key, and one page per directory above them |

A sentinel matters only in a directory above a selected key. Its name starts as the glob's last component does, so each such directory adds one prefix.
A glob such as `*.done` has no such start, and still lists everything. The page per directory finds a `.hopcopy/`, which makes the source a copy.
The first 256 seeks are free, and a listing inside a prefix is bounded by it, so that it reads nothing ahead beyond it.
