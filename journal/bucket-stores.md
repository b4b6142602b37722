# Bucket stores

## Problem

Any gateway of a destination may write any part and complete any upload, a frozen gateway must not overwrite a newer job's
object, and request fees are paid from the cap. A bucket has no rename to fence with, and three APIs.
Package `bucket` holds the logic once; a provider's client has no state of its own beyond its connection.

## Fencing

| Option | Requests per new object | Outcome |
|---|---|---|
| Stage, then copy to the key | 2 writes | Not built: doubles the fees |
| Always read the version, check the fence, write with `If-Match` | 1 write, 1 read | 8% more fees at list prices, and a second round trip |
| Always write with `If-None-Match` first | 1 write | A replacement costs 2 writes and sends its content twice |
| Assume new keys until a write fails, then read first until 16,384 keys in a row are new | 1 write | Chosen |

Counted by a proxy on all three servers: 50 new objects take 50 writes and 1 read, and replacing them takes 50 writes and
51 reads. The fence is one file per writer, which finishing a job deletes, so one read per chunk checks both the gateway
and the job. An `If-Unmodified-Since` on the job's start would need no read, but S3 has none for writes.

## Shared uploads

Completion needs each part's BLAKE3 chaining value without reading the part. It fits in an Azure block ID and in the name
of a Cloud Storage part. An S3 part carries nothing, so it gets an empty record object: $0.0006 per GB at 8 MiB and list prices.

Gateways find an upload through a record that is created conditionally. A cache of records was designed and dropped:
after a completion or abort elsewhere, a gateway would stage parts that no record refers to. One read per part costs 8% of its write.

Azure has no abort. Deleting the blob would discard its blocks, but could delete a committed blob in a race, so they are left to expire.

## Listing

Output must be in key order and in bounded memory, so equal ranges of the whole key space would only wait for the first.
A full page instead splits its range about ten pages ahead, by treating keys as numbers in the alphabet that the page
shows. The new range does the same from its first page, so errors do not accumulate.
`go test ./internal/store/bucket -run KeyRanges -v` simulates 300,000 keys:

| Keys | Fewer round trips than sequential | Requests |
|---|---|---|
| Sequential numbers | 8.1 x | 1.00 x |
| Hashes | 7.9 x | 1.05 x |
| Dates | 3.3 x | 1.12 x |
| Zipf-sized directories | 3.6 x | 1.17 x |

Azure stays sequential. Its SDK has a `StartFrom` option, but the flat pager of 1.8.0 does not send it and Azurite does
not implement it. A misreading of its meaning would skip keys without an error.

## Metering

A `RoundTripper` misses the requests that Go's transport repeats when a reused connection closes. The transport's `Proxy`
function runs before each of them, so admission is there. Every server test runs behind a proxy that fails the test if a
request arrives before it was metered, and one of them drops responses.

## What the servers showed

- Azurite answers CRC64 with status 500, so Azure gets MD5.
- versitygw stored `a//b` and `a/b` as one object and reported success for both. Such keys now fail by name on any endpoint but Amazon's.
- A blob name with a control character made every later Azurite listing fail. Azure forbids such names, and they now fail by name.
- The conformance suite assumed that the first of `e` and `e/f` in one batch wins, which concurrent requests do not ensure.

## SDK cost

Cloud Storage uses the generated JSON client, and the XML API for downloads, which alone returns user metadata with the
content. `cloud.google.com/go/storage` was not measured; it would add its gRPC and monitoring clients. azblob stays at
1.8.0, because 1.8.3 imports 21 Apache Arrow packages.

| One loaded 32-core machine | Before | With the three SDKs |
|---|---|---|
| Binary | 47.6 MB | 67.4 MB |
| Build with an empty cache, CPU seconds (one run) | 229 | 143 more |
| `hopcopy version`, CPU ms (three times 100 starts) | 39-43 | 44-51 |
| Private RSS of a gateway that waits for its launch | 6.1 MB | 8.2 MB |
| Its shared, file-backed RSS | 22.1 MB | 27.8 MB |

## Open: large objects beside rclone

2 GB from versitygw to itself took 6.5-7.2 s against rclone's 5.2-5.6 s on a busy machine. In a separate 1.6 GB run of 6.7 s,
the cluster's start took 0.3 s, listing, sampling and planning 0.8 s, and the server's log shows few parts in the first second
after the plan. Untested guess for that second: the benchmark's 100 Gbps profile gives a 12.5 GB buffer, so the source
reads every part at once into memory that is not yet mapped. No remedy has been tried, nor a longer copy or a quiet machine.
