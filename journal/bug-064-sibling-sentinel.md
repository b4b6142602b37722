# A sentinel was published although another one of its directory had failed

- **Found by:** A model testing the product.
- **Symptom:** `--publish-last` matched two files of a run. One failed its checksum list, and the other appeared.
- **Cause:** The state of a directory omitted its own sentinels.
- **Fix:** Each sentinel is released with the state of its siblings.
- **Cost:** A changed sentinel makes the job publish its siblings again. Siblings are published together, so one that fails only
  in its transfer does not withhold the others.
- **Test:** `TestSentinelIsWithheldIfASiblingSentinelFails`.
- **Given up:** No store publishes two keys atomically, so one sibling is visible before the other's publication, which the store may
  still refuse. No order of writes avoids that. Reading all siblings before the first write would cover only failures at the
  source, and was not built. `TestKnownBug064SentinelIsPublishedIfItsSiblingFailsInTransfer` shows such a failure.
