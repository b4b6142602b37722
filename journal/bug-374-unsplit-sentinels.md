# Bug 374: large sentinels of one directory were sent by a single VM

- **Found by:** a model testing the product.
- **Symptom:** With two large sentinels in one directory, a job that was admitted for 25 s took 68 s.
- **Cause:** An attempt at [bug 64](bug-064-sibling-sentinel.md) kept siblings in one segment, which one gateway runs. The plan assumes
  that all VMs share its bytes.
- **Fix:** That attempt is reverted.
- **Cost:** Siblings in different segments are not checked together, as before.
- **Test:** `TestSiblingsInSeveralSegmentsAreMarkedAndShareNoneWithOtherDirectories` requires the split.
