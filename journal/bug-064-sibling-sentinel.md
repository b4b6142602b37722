# A sentinel was published although another one of its directory had failed

- **Found by:** A model testing the product.
- **Symptom:** `--publish-last` matched two files of a run. One failed its checksum list or its transfer, and the other
  appeared.
- **Cause:** The state of a directory omitted its own sentinels, and a task wrote each sentinel of its segment independently.
- **Fix:** The listing releases each sentinel with the state of its siblings. Before its first write, a task reads all
  sentinels that have siblings, and has each destination check their names. A failure fails the siblings at the same
  destinations.
- **Cost:** A changed sentinel makes the job publish its siblings again. One more read for each sentinel with siblings.
- **Test:** `TestSentinelIsWithheldIfItsSiblingLeavesTheSourceAfterTheListing`,
  `TestSentinelIsWithheldWhereTheNameOfItsSiblingIsADirectory`, `TestSentinelIsWithheldIfASiblingSentinelFails`.

## A failure during the write, or in another segment

Both were first given up. No store publishes two keys atomically, so one sibling is visible before the store can refuse the other, and keeping
all siblings in one segment broke admitted deadlines ([bug 374](bug-374-unsplit-sentinels.md)). But the job can still remove the sibling.

**Rule.** A sentinel's failure is recorded at the destination, and its published siblings are removed, before any task reports it. One call does
that. A task makes it before its writes, after a failure, and after its receipts. The failing task writes the record and then reads receipts, and
every other writes receipts and then reads records, so neither order leaves a sibling visible.

A sibling with a receipt may already be counted by the coordinator. The job then lists again, and the record becomes final, so that the next pass
fails the whole directory before it writes.

| Option (only the chosen one was built) | Result |
|---|---|
| Withdraw in the job's last task | A paused job has no such task, and the counts of the withdrawn sentinels stay wrong |
| Only list again, with the failure as a fact | The sibling stays visible for a whole listing, and through a pause |
| One segment for each directory, with ranges for large sentinels | A segment holds 8,192 entries, so more would have to fail. Many mid-sized ones would again run on one VM |
| Run a directory's segments one after another | One VM at a time, and the coordinator orders segments for all destinations together, so a failure at one would block the others |
| Correct the counts from the failing task | It cannot know whether the coordinator has accepted a concurrent task's result |
| **Record and withdraw at once; list again only for the counts** | Chosen. The common case, a few small sentinels in one segment, needs no second listing |

The coordinator withholds whole segments, so a failure in a neighbouring directory could withhold only some of a directory's sentinels.
A directory whose sentinels may span segments therefore shares none.

What failed: the first version named a withdrawn sentinel as its task's oldest object, so the check for an emptied destination ended the pass.

- **Remains.** A sibling is visible between its write and the withdrawal. One without a receipt, after a lost gateway, stays until its segment runs again.
  Each directory that needs another listing uses one of the job's five, unless they fail together.
- **Cost.** Nothing for a directory with one sentinel. Otherwise two more calls and list requests for each segment and destination. Not timed.
- **Test.** `internal/gateway/sibling_test.go`, `TestSentinelsOfADirectoryFailTogetherInTransfer`.

## Related bugs, found by the model test

- A deferral withdrew `run1/DONE`, but not an unselected `DONE` above it, which only a change or a failure removed. Now any effect does.
- A sentinel that the coordinator withheld stayed `pending` after the job had failed. The model's history no longer showed that after the decision rewrite, but a
  failure in transfer did: `TestSentinelsAboveAFailureInTransferAreReportedAsDeferred`. When a pass ends with failures, nothing else is pending, so status and report show it as `deferred`.
- With `--existing skip`, an outdated sentinel deferred its sibling, and the next listing took the sibling's absence for a change and replaced the outdated one. Sentinels
  beside an outdated one no longer count as changes. Publishing both was the alternative, but a repeated job would then replace what the first had skipped.
