# Finished jobs

## Problem

A finished job kept its controller, 46 kB and more, and every submit, flush and list read all of them. 50,000 took 2.3 GiB, a restart 11 s and `job list` 4.6 s.

## Design

The machine keeps the last 64 to 127 finished jobs. Earlier ones leave in batches of 64, each with two values in etcd:

| Value | Content | Read |
|---|---|---|
| Index | Compressed summaries, sorted hashes of what jobs are looked up by, and the sums of spend and tier volume | Once per term, and kept |
| Details | Compressed statuses | For a page or a status |

A submit finds a repeated request ID, or the last job to its destination, by hash, and decodes only that batch. Spend marks are unchanged, so a loss of
state rebuilds the batches from them.

| Rejected | Reason |
|---|---|
| One etcd key per job | etcd keeps about 200 bytes per key in memory, and reads every value when it starts. Similar jobs compress only together |
| Batches in the work store, without the marks | Its writes must be prepaid by some job, and its loss would lose the month's spend |
| A default page size in the API | An older client would sum only one page for `cluster spend` |

## Results

`bench/jobload/finished_jobs.py` measures a cluster with 50,000 finished jobs.

One job's spend mark was cloned 50,000 times with new IDs, URLs and times. Clones have no events, so real details are larger, but only their file is mapped.
Four cores of an AMD EPYC, three restarts each, and a work store in a directory.

| Step | Restart, s | RSS, MiB | 20 jobs, s |
|---|---|---|---|
| One job | 0.35-0.47 | 75-78 | 0.04-0.06 |
| Batches of 128 | 3.6-4.1 | 585-596 | 0.04-0.06 |
| And rebuilding straight into batches, and skipping the batched jobs' mark directories | 0.47-0.55 | 117 | 0.04-0.05 |
| One job, in the run of the next row | 0.46-0.54 | 77-80 | 0.05-0.08 |
| Batches of 64 | 0.55-0.72 | 106-112 | 0.04-0.06 |

I had expected the batches alone to suffice. But the rebuild first stored 150,000 records and then deleted them, and each new leader opened one directory per finished job.
I did not measure those two apart. The rebuild itself fell from 16 s and 3.6 GiB to 9 s and 1.0 GiB. A search of all jobs takes 0.34 s, and listing all of them 4 s.

## Limits

- With a bucket as the work store, a new leader still lists every mark: 50 requests in sequence for 50,000 jobs.
- A cluster that is upgraded with many finished jobs loads them once as before.
- A rented coordinator batches too, but [still saves all statuses when it stops](bug-512-rented-finished-jobs.md).
