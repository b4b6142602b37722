# Parts above 64 MiB are streamed

## Problem

S3 allows 10,000 parts, so those of a 5 TB object have 512 MiB. Every gateway held whole parts, and one request carries about 87 MB/s.
Only 3 to 10 requests ran at once: one VM pair moved 5.2 of 10 Gbps at 300 GB, and 1.7-1.9 from 1 TB. Above 10.7 TB a job paused.

## Options

| Option | Result |
|---|---|
| More credit for whole parts | 15 requests of 4 GiB need 60 GiB at each end |
| Read the source twice, first for the checksum | Doubles the reads, retrieval fees and hashing |
| Spill parts to disk | Gateways have no disk of that rate |
| **Send ranges, and the checksum as a trailer** | Memory follows the rate and the delay |

## Design

A part travels as ranges of 4 to 16 MiB, each an authenticated chunk, to one gateway per destination. That gateway starts the request with the first
range and feeds it the others in order. Four ranges of a part are open at once. The source opens another part only while no open one has a range to send,
so the number of requests follows the store's speed.

The last range carries the part's digest and CRC32C. The destination withholds the last bytes until the content matches, and sends the CRC as
an `aws-chunked` trailer, which S3 verifies. A probe finds out whether a compatible server supports that. If not, it gets the bare content,
and its response is compared with the content before the part is recorded. An unrecorded part is never used.

## Result

One VM pair, 87 MB/s per request, a store that discards the content, on 12 cores. Each figure is one run of 25 to 40 s, none to the object's end.
Except at 1 TB, the earlier figures come from separate runs.

| Object | Gbps of 10, before | After | Largest gateway |
|---|---|---|---|
| 300 GB, in whole parts of 32 or 64 MiB | 5.2 | 10.19 | 2,682 MiB |
| 1 TB | 1.67 | 9.95 | 2,001 MiB |
| 5 TB | 1.8-1.9 | 9.83 | 2.5 GB |
| 40 TB | Paused | 10.05 | 2,163 MiB |

Nothing shapes the loopback interface, so a short window can exceed the plan.

## Failures on the way

The model test, with ranges of a few bytes, found parts that were sent again and again. A `bufio.Reader` bypassed its buffer for a large read,
and the stream took the resulting read for a second attempt.

## Limits

- Ranges are discarded once they are written, so a request that fails after its first range has the source send the part again. Four such failures in a row pause the job.
- A crash or a pause loses the open parts: about 15 at 10 Gbps, which is 0.15% of an object of 10,000 parts, or up to twice that.
- Cloud Storage, Azure and directories get a whole part, of which a source opens five. Their parts exceed 64 MiB only above 3.3 TB, or in a job that also writes to S3.
