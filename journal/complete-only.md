# Selecting complete directories

## Problem

A listing is in key order, and `CopyComplete.txt` sorts among the keys that it covers. `--complete-only` must decide on a key before it has
seen the sentinel, in bounded memory, also in a shard that starts inside the directory.

## Finding the sentinel

| Option | Requests for 500 small runs and two of 8,000 and 12,000 keys | Why not |
|---|---|---|
| Hold a directory's keys until the listing leaves it | 0 | Unbounded memory, and a shard may lack the sentinel |
| Look it up in every directory without one above | Over 1,000, counted from the test's tree | One round trip per directory |
| **Use the batch's own sentinels, and look up only the directories of its first and last key** | Fewer than 12 | |

A literal name takes one `HEAD`. Any other glob lists one level with a delimiter, which the stores could not do before.

## What a key of an incomplete directory is

1. *Unselected.* Rejected by reading the code: the destination applies only the globs, so a dropped key looks removed, and `--delete` would
   delete a delivered run while it is reprocessed. `--delete-excluded` would do the same with an omitted one.
2. *Deferred before the comparison, and dropped before the manifest.* Model seed 900144 broke it: the final check requires the copy of every
   selected receipt that is not recorded as deferred, so a copy that the partner had removed paused the job.
3. **Deferred by `Decide`, and dropped only where the destination has no record of it.** Unfinished runs stay out of all counts. If an inventory page has
   a receipt without an object, the source cannot tell whose it is, and the page's incomplete keys count as `deferred`.

A sentinel that is newer than the listing makes its directory deferred, not absent. Otherwise a complete subdirectory could change under its earlier copy.

A merge with the change for key ranges lost the `partial` flag of such a job's marker. The model found that at once.

## The watch's jobs

A run can lose its sentinel, or its mount, between a poll and the listing. The job would then be done without a key, and the run would count as delivered
for ever. So `requires_sentinels` fails such a directory by name. `cp --directory 2027 --complete-only` does not set it, because its runs lie below.
