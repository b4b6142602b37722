# The sender's record

## Problem

The only proof of a delivery was in the partner's `.hopcopy/`. A partner that emptied its inbox turned every row of `job report` into
`unproven`, and made each changed key fail as another program's. One that edited its receipts changed the sender's report. Manifests
have no checksums, and expire after 30 days.

## Who writes it

| Option | Outcome |
|---|---|
| Copy the delivery record to the work store when the job ends | Not built. It reads back what the partner can write, pays egress for it, and omits paused jobs and unreachable destinations |
| Destination gateways write it | Not built. They have no access to the work store |
| The source gateway writes one file per task, from its own memory | Chosen. The coordinator needs no change, and the writes are metered like any other |

[The plan](formats-of-the-second-target.md) was the receipt format. That repeats the key, the source version and the 32-byte checksum
for each of up to 32 destinations, in as many files, and has only a hash of the attributes. The record has one entry per key instead.

## Write order

A later pass or job skips each key that has a receipt, so the outcomes precede the receipts. That removed an optimization: a small segment's uploads
were completed by the call that wrote its receipts, which [had gained](ramp-and-tail.md) 0.1 to 0.4 s per job. The commit before
`history: record each task's changes in the work store` has it. Keeping it would have left jobs that are done without a checksum.

A gateway can also die between a publication and its record, and the job can then be canceled. For a withdrawal, "nobody has it" would be a wrong answer. So a task
first writes its planned changes as unconfirmed, and deletes that file after the outcomes. Both files have names of their own, because a delayed write could
otherwise restore the intent over the outcomes. A deletion is known only from the reply, so a later listing records the job's deletions again.

The model test compares the record with each change of a bucket, and each report with the one after the destinations are emptied. It refuted these rules:

| I had assumed | Counterexample |
|---|---|
| A key that a later inspection fails or defers was not written | The write was applied without a reply, and the recipient edited the copy |
| A key that the store fails by name was not written | With `--deliver-once`, a completion fails because an unanswered attempt may have been taken |
| A removed copy has the checksum of its last confirmed delivery | A canceled job had replaced it without a record |
| Each key that a report shows as deleted is confirmed | The job was canceled after the deletion and before its reply |

After the second, the rule became: a write that was sent, and not acknowledged as published, is unconfirmed. A key that the store refuses thus has such a row too.

## What a partner could still forge

- An adoption can take its checksum from a receipt with the source's version. The manifest now marks that, and the record omits it. A reader takes it from another entry of that source version.
- The checksum of an object that spans segments came from the labels of its staged parts, unless the provider had a CRC. Range tasks now save their digests in the work store for every source.
  Three tests of a released job had relied on publishing a mix of two contents.
- A deletion's outcome is read from the partner's receipt file. A partner that forges it gains nothing over uploading the object again, so there is no second check. The record takes no checksum from it.

## Finding keys

A shared index would need a writer that outlives jobs. The names are the index instead: hashes of the first three directories that a file's keys share, and their range.
Globs match at any depth unless they are anchored, and a participant's `S17/` is the main query, so a name also has a 256-bit Bloom filter of its directories. With 100 directories in a file, it passes a third of all queries.
The first level has 32 shards, so that a bucket lists them concurrently.

`go run ./bench/history -checksums=false DIRECTORY` wrote 90 million keys of 5,000 jobs with Zipf sizes, in 13,763 files. Three runs on 4 cores of an AMD EPYC guest, from the page cache:

| Glob | Rows | Seconds | Peak RSS, MiB |
|---|---|---|---|
| `/run0000/S0000-00500/`, in a run of 10 million keys | 2,000 | 0.06, 0.07, 0.05 | 48 |
| `/run0777/` | 25,440 | 0.10, 0.09, 0.06 | 58 |
| `S0777-00001/` | 2,000 | 0.29, 0.25, 0.26 | 76 |
| `run0777/**` | 25,440 | 0.49, 0.42, 0.37 | 117 |
| `nothing.bam`, which reads every file | 0 | 50, 48, 49 | 329 |
| `**` as CSV, once | 180 million | 114 | 261 |

Files whose ranges overlap are sorted together in a temporary file. With one file that overlaps all of 20 million keys, a run on 24 shared cores took 50 s and 534 MiB.
A merge without that file would need memory for every overlapping job. No query was timed on a bucket, where an unanchored glob lists 1,000 names per request.
The names of the candidate files stay in memory.

## Cost

| Job with two destinations | Bytes per object, with the names |
|---|---|
| 40,000 files, between directories | 84 |
| 1,500 objects, from S3 to Cloud Storage and Azure | 89 |
| 40 objects in 11 files, likewise | 220 |

A file has about 400 bytes of name and header, so an object that has a segment of its own takes that much. The main job's 90 million objects take about 8 GB a week.
Its 25,000 segments add two writes, a stat and a deletion each: $0.27.

`bench/scale -objects 3000000 objects` is the worst case, with objects of 330 bytes on 8 cores. Alternating runs of the commit that writes the record, and of its parent:

| | Seconds | Gateway CPU-s |
|---|---|---|
| Before | 13.7, 16.6, 15.4 | 82, 91, 87 |
| With the record | 17.7, 17.1, 17.5 | 102, 99, 96 |

That is 14% more time, and 4 µs per object. In a benchmark the intent took 0.8 µs and the outcomes 1.2 µs, of which zstd had 44%; I attribute the rest to collections and the two syncs, without a profile.
The quote assumes 2,500 µs for an object of the main job, so I left it. An intent without versions would save about 0.3 µs.

## As evidence

A key that would fail as another program's is looked up in the record. If its last change there is a write from this source, the destination gets that as a receipt,
and applies its usual check of content and attributes. Only failing keys pay for this. An equal object without a receipt is still adopted, and `--delete` keeps it.

## Shares of the bill

| Rule | Outcome |
|---|---|
| By bytes | A partner behind a $0.02 link would pay for one behind a $0.15 link |
| Each link's charge to the destinations behind it | Not built. With multicast, whichever partner the planner reaches first pays for the expensive hop, and replans change that |
| By bytes times the price of the direct link | Chosen. It depends on no plan, and all partners save the same fraction |

The prices are stored at submit, so a later profile changes no old bill. A partner in the source's region, whose link is free, pays no part of the VMs beside one elsewhere.
A report for one partner is built from a list of permitted fields. The earlier list of hidden fields had left the bill's regions, the totals and the labels.
