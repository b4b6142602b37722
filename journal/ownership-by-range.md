# Ownership of a destination by key range

## Problem

A destination had one owner. Delivering run by run therefore failed in three ways: a second job to the root was rejected, a job from
`runs/run7` to `inbox/run7` made the root's job fail and kept a history of its own, and a job with `--include /run7/` still owned,
fenced, compacted and checked the whole root.

## How a job names its keys

| Option | Result |
|---|---|
| Derive the range from anchored globs | Rejected. Such a job withdraws the sentinels above its keys, which lie outside the range, so existing commands would have changed. Its selection ID would also differ for each run, and that ID tells whether a later job completes an unfinished one |
| Convert `cp src/run7 dst/run7` into a range of `dst` | Rejected. Nothing shows that `dst` is a root, and the user expects the marker in `dst/run7` |
| A field, `Selection.directories` | Chosen. A destination records only the directories that its filter includes, because the others' names are not its business |

## Where the receipts are

A table for each directory makes a run's job trivially independent, but a root job would merge 5,000 tables, and a segment may span directories.
So there is one table. The jobs' keys are disjoint, so the order of their runs does not matter, and `verify` did not change at all.
A job finds the files with its keys by the index and a binary search, and drops all other runs before it reads.

## The claims

The plan was one owner record with a list of ranges. That needs compare-and-swap, which directories lack and some S3 servers ignore, and a
conditional deletion. Instead each job has its own files, and writes a flag before it lists the others'. The root's record remains only to make
earlier builds, and jobs above or below the root, look.

The hard part is the marker: job A lists no writer, B starts and deletes the marker, and A's request then creates it.

| Option | Result |
|---|---|
| The coordinator names the last writer, and holds back new jobs meanwhile | Rejected. A job that pauses in its last step blocks all others, and a loss of state forgets the lock |
| Write the marker, list again, and delete it if there is a writer | Rejected. It is visible for a moment, and for good after a crash |
| Write it through a writer that a flag names before the listing | Chosen. Either A sees B's flag, or B sees A's and fences that writer. A fence is permanent, so each attempt has a new writer, and a fenced A looks again: B may be refused, and never write |

The same writer deletes the root's record. The protocol adds about 30 requests to a job.

## Waiting

A job waits for every earlier unfinished job that overlaps it. That follows from the records, so it needs no state. With a stored "has started" flag,
later jobs could pass a waiting one, but a spend mark may be older than the flag, and two overlapping jobs would then both start. The price is that
one paused job and one waiting root job hold up all later runs; the status names the job to resume or cancel. Submit times had to become unique, because
a new leader sorts by them.

Two jobs for one whole root are still rejected. The first is usually a mistyped command that was killed, and waiting would run it to its end.
`cp src/run8 dst/run8` used to run beside a root job that had not listed `run8`, and failed that job at its next listing. It now waits.

## Compaction

Merging only when no other job runs would never happen under a watch. Three rules make it safe beside them. Each has a mutation that
`TestMergesOfConcurrentJobsChangeNoReceiptThatAnyJobSees` kills.

1. No input has a key of another owner. Otherwise the output, which sorts after its newest input, overtakes that job's run.
2. Inputs start strictly before the job's own run. Concurrent jobs get the same start, and the output follows all runs with that of its newest input.
3. The inputs stay if a job with one of their keys has claimed since the plan, because it may have listed before the output was whole.

The existing policy merged at most 32 files until there were 1,500 runs, and then everything. A 1 TB run has hundreds of sparse files, one for each segment,
so they would have piled up, and then one run's job would have rewritten the table. A range job instead merges the earlier passes at once, and
never more than a multiple of its own files. It drops no tombstone, and rewrites no other job's receipt for an intent; a root job does both.

## What the tests found

| Found by | Bug |
|---|---|
| 3 of the first 100 concurrent histories | `job report` took the receipts before a job's submit for those that it had seen. A job that has waited lists later |
| 11 of 800 | In a bucket, a fence discards the marker's upload, and its writer reported "not found" instead of the fence. The job paused |
| Reading | The writing flag was void once the job claimed again in a later pass, although its changes remained |

Of 40 histories, 37 fail if jobs do not wait, 22 if the marker ignores writers, and one without the fence before the first write.

## Measurements

A job for one new run, as the median and the slowest of 15. No VM has a boot time, which would only lower the ratios. Run names are in random order.

| Setting | First week | 5,000 runs | Ratio | Receipt files |
|---|---|---|---|---|
| `bench/retention -batch 10 -seed 1`: real processes on tmpfs, 8 exclusive cores of an AMD EPYC guest, 105,000 objects from 500 jobs | 1.82 s, 2.08 s | 1.97 s, 2.01 s | 1.08, 0.96 | 22 |
| The same with `--include /RUN/` | 1.78 s, 1.96 s | 1.99 s, 2.02 s | 1.11, 1.03 | |
| Links of 10 ms on 4 exclusive cores, after one job for the root | 0.80 s, 1.44 s | 0.87 s, 0.96 s | 1.08, 0.67 | |
| `test/linerate -run Retained -retained-runs 4500 -single-runs 500 -run-objects 40`: buckets at 30 ms in virtual time, 200,000 objects | 4.72 s, 5.37 s | 4.93 s, 5.81 s | 1.04, 1.08 | 33 |

I expected the glob to scale much worse. It already skipped the other keys, so the field gains concurrency, not time.
The slowest of those 500 single jobs took 7.05 s, and merged receipts after its run had arrived.

A request trace showed three avoidable waits. Together they took the median in buckets from 4.82 s to 4.25 s, and a merging job from 6.59 s to 4.87 s:
each listing confirmed the claim again, the directories above the range were checked twice, and a merge deleted its inputs one by one.

## Limits

- Each job lists the names of all receipt files five times: a page for each 8 million receipts. That is the only term that grows, apart from the search.
- A job with `--delete` from a directory lists one empty mount record for each earlier job.
- A request that no fence could revoke delays the completion of every job at that root, by up to 20 minutes.
