# Bug 382: the check of a failed pass overwrote edits at a complete destination

- **Found by:** a model testing the product.
- **Symptom:** One destination got its marker early, and its partner edited a file. A key then failed at the other, and the job
  listed again and replaced the edit.
- **Cause:** The check of [bug 361](bug-361-failed-pass-not-checked.md) skipped only `FinishedMask`, which `ReopenFinished` clears.
- **Fix:** It also skips the destinations that have their marker.
- **Cost:** None.
- **Test:** `TestFailedPassDoesNotCheckADestinationThatHasItsMarker`.
