# One count for status, page and report

Models that tested the product found seven ways in which a job's status, its page and its report disagreed. The report derived each row from
the newest manifest and the receipts. The status added up counters from listings and tasks, inherited some from earlier passes, and clamped the sums. The page
subtracted some of those from others. On the previous commit, the new tests showed:

| Case | Status or page | Report |
|---|---|---|
| Cancel, pause during a copy of 300 files | 80, 82 verified | 81, 84 |
| 6 of 10 keys fail in the listing | "Delivered 100%" | 4 copied, 6 failed |
| 3 of 4 keys fail at one destination | "0 B of 1 MB copied, 1 MB unchanged" | 1 copied, 3 failed |
| `--delete` deletes at one destination and keeps at the other | No deletion on the page | 2 deleted; 2 kept |

## Design

`Decision.GetStatus` is the only function that names an outcome. A receipt or a failure turns a key's decision into another one.

- A listing counts its decisions. A decision to keep says whether this job wrote the receipt, and how, so nothing is inherited from an earlier pass.
  That needed one receipt flag, for a replacement. The keys that an earlier pass deleted or withdrew are entries too, which replaced a separate call that counted them.
- A task reports the outcomes of its keys, and the coordinator takes as many from `pending` and `removed_at_source`. The total stays that of the listing.
- A drained task adds its receipts to the segment's file, and the destination counts that file. The coordinator keeps the result by segment, and drops it when the segment finishes.
- The cleanup of a canceled or failed job counts the files of the interrupted segments again, which covers a gateway that died before its report.

| Rejected, by reading | Why |
|---|---|
| Count all receipts when a job stops | A pause has no task at the destinations, and a cancel would read gigabytes |
| One table row for each combination of status, transfer and reason | A recount from receipts alone cannot tell which pending row to take from |
| Let a drained task replace the receipt file, as before | A repeated task that is drained early would drop the receipts of the first. That is why sentinels, hashes and mode updates had been exempt |

## Keys that left the source

A job without `--delete` skips ranges of 512 or more removed keys, so it repeated 500 removals in every job and 600 only once.
[Comparing those ranges](bug-390-skipped-removed-keys.md) grows with every week. Now such a job counts only the removals that it finds, whatever their number, and a
job with `--delete` counts every kept copy. For that it no longer skips ranges of adopted copies. `verify` still reports a removed key's lost copy as `missing`: it is, and it may have been the only one.

A key that the job copied, and that the source lost during a pause, was `copied` in the report and removed in the status. It is now `removed_at_source` in both, so the
verified objects of a done job equal its total. I first forgot that its checksum belongs in the `b3sum` list; an existing test showed it.

## What the model test found

With every count compared for every ended job, the first 1,200 histories showed that the report listed segments which an interrupted listing had stored and never committed.
The next run showed that a job canceled in its second listing counted the first one's failures without naming them. Both are fixed. Of 6,000 histories, two then still differed.
Each canceled a job after a loss of the coordinator's state, whose status is that of the last spend mark. It understates the copies, and `docs/jobs.md` says so.
An exact count would need the listing's counts in each mark, and a read of all receipts of the pass.

The model also showed a deletion without a row, if the coordinator's state was lost between the deletion and its receipt. The next pass now takes the planned
deletions from the previous manifest, and records those whose copy is missing.

## Cost

`BenchmarkRun/unchanged` (2 million unchanged keys, two destinations, `-benchtime 3x`), alternately on four cores of a shared, loaded AMD EPYC machine:

| Run | Before: keys/s, CPU seconds | After |
|---|---|---|
| 1 | 813,000, 19.7 | 750,000, 20.3 |
| 2 | 882,000, 20.5 | 829,000, 21.2 |
| 3 | 903,000, 19.2 | 932,000, 19.6 |

That is 2-3% more CPU time in each pair, which I did not profile. The bytes exchanged stay at 12 per key. With an empty destination, the difference was within the noise.

## Three differences from seeds 40001 to 50000

| History | Cause | Rule |
|---|---|---|
| `status-counts-receipts-after-a-state-loss` | The job failed before its next listing, so its status stayed that of the spend mark | The cleanup counts all receipts of the reported pass, and raises the mark's counts to them |
| `deletion-that-a-late-write-undoes-is-repeated` | A delayed write restored a deleted copy, and the completion gave it a receipt after the count | The job lists again, and deletes the copy |
| `later-job-omits-a-canceled-deletion` | A tombstone inherited `FlagDeleting` from a canceled job, and a repeated task took that for its own withdrawal | The tombstone of a copy that was found missing drops the flag |

The second was first filed as the count of an absent copy; its trace showed that the copy existed. The first rule is exact only for a job's first pass, and otherwise a lower bound,
because a mark lacks the listing's counts. I rejected counting the receipts of all passes, by reading: keys that the reported manifest lacks would overstate the copies.
Each history passed 20 runs with the three rules together. I did not repeat the 10,000 seeds.
