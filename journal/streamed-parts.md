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

## Memory, slots and timeouts

Bugs 505, 516, 517 and 655 came from the same gap: a stream takes resources at both ends and at several destinations, and only a fixed timeout ended one that was stuck.
The rule is that **a stream waits for a resource only while it holds none that others need, and ends when its source says so.**

| Question | Decision | Rejected |
|---|---|---|
| Memory for a store that needs whole parts | An empty chunk reserves it at the part's gateway before any range is read. The destinations of a gateway [share one copy](bug-676-held-parts-of-several-destinations.md), and a part asks their regions in order | Waiting with the first range: two destinations can each admit the part that the other has queued, and the waiting ranges are unbounded too |
| Request slots | A streamed request takes none. The source limits its open parts instead: one fewer for each that a store fails, one more for each that it stages | Sending only the first range until there is a slot: the same cycle between two destinations, and a pause of a read and a round trip in every request |
| The end of an abandoned stream | Each range lists the source's open streams, which renews them and closes the others. A revoked token closes them too. The timeout of 90 s counts from the last renewal | A longer fixed timeout: some link is slower still, and an abandoned part would keep its memory for that long. A closing call: calls do not follow a part's binding |
| A transient error after the first range | It has a class of its own. The part is sent again, and four failed rounds are an outage | An outage at once: a single status 500 would interrupt the task. Keeping the ranges for a retry: that is holding whole parts |

The rejected options were reasoned about, not built. The first list had IDs only. It would have renewed forever a stream that one destination can no longer finish
while the source waits for that destination's later ranges, so each entry has its destinations.

One run of 30 s each, side by side on an overloaded machine, with an object of 1 TB and the default buffers: 2.12 Gbps before and 2.03 after to S3,
and 0.89 and 0.97 to S3, Cloud Storage and Azure together. The cores limited all four, so they show only that there is no large loss.

## Limits

- Ranges are discarded once they are written, so a request that fails after its first range has the source send the part again. `bytes_resent` does not count that.
- A part advances at the pace of its slowest destination. Amazon S3 closes a request that is idle for about 20 s, so [a longer stall of one partner](bug-675-idle-streamed-request.md) loses the open parts of the others.
- A crash or a pause loses the open parts: about 15 at 10 Gbps, which is 0.15% of an object of 10,000 parts, or up to twice that.
- Cloud Storage, Azure and directories get a whole part. A gateway holds as many as fit half of its buffer, and at least one. Their parts exceed 64 MiB only above 3.3 TB, or in a job that also writes to S3.
