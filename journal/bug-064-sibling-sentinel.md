# A sentinel was published although another one of its directory had failed

- **Found by:** A model testing the product.
- **Symptom:** `--publish-last` matched two files of a run. One failed its checksum list or its transfer, and the other
  appeared.
- **Cause:** The state of a directory omitted its own sentinels, and a task wrote each sentinel of its segment independently.
- **Fix:** The listing releases each sentinel with the state of its siblings. Before its first write, a task reads all
  sentinels that have siblings, and has each destination check their names. A failure fails the siblings at the same
  destinations.
- **Open:** No store publishes two keys atomically, so one sibling is visible before the write of the other, which the store
  may still refuse. Siblings in different segments, as beside a large sentinel, are not checked together.
  `TestKnownBug064SentinelIsPublishedIfItsSiblingFailsAfterTheirCheck` shows the first case.
- **Cost:** A changed sentinel makes the job publish its siblings again. One more read for each sentinel with siblings.
- **Test:** `TestSentinelIsWithheldIfItsSiblingLeavesTheSourceAfterTheListing`,
  `TestSentinelIsWithheldWhereTheNameOfItsSiblingIsADirectory`, `TestSentinelIsWithheldIfASiblingSentinelFails`.

## Given up

- **A failure during the write.** No fix is possible. No store publishes two keys atomically, so one sibling is visible before
  the store can refuse the other. A later removal does not help, because a consumer may have acted on it.
- **Siblings in different segments.** An attempt kept a directory's sentinels in one segment, up to its limits of about 8,000
  entries and 4 GiB. It withheld them correctly, but broke admitted deadlines ([bug 374](bug-374-unsplit-sentinels.md)), and was
  reverted. `TestKnownBug064LargeSentinelIsNotCheckedWithItsSibling` shows what remains.
