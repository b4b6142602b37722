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

## Fixed: large and numerous siblings

A segment's target size separated siblings: a sentinel above it was split into ranges, and 256 sentinels ended a segment. The
sentinels of one directory now share a segment up to its limits of about 8,000 entries and 4 GiB. One gateway reads them twice and
sends them, after their directory is verified. `TestSentinelIsWithheldIfALargeSiblingLeavesTheSourceAfterTheListing` and
`TestSentinelsOfOneDirectoryShareASegmentBeyondItsTargetSize` fail without that.

## Given up

- **A failure during the write.** No fix is possible. No store publishes two keys atomically, so one sibling is visible before
  the store can refuse the other. A later removal does not help, because a consumer may have acted on it.
  `TestKnownBug064SentinelIsPublishedIfItsSiblingFailsAfterTheirCheck` shows it.
- **Siblings beyond the limits of a segment.** The fix above cannot cover them: a segment file holds at most 8,192 entries, and
  one task for terabytes of sentinels would use a single VM, which breaks the job's floor or deadline.
  `TestKnownBug064SentinelsBeyondTheLimitsOfASegmentAreNotCheckedTogether` shows it.
