# Bug 404: after a second listing, replaced and reused objects counted as new

- **Found by:** a model testing the product.
- **Symptom:** A job replaced 30 objects and reused one. After a pause and a resume it reported 31 new objects, and none replaced or reused.
- **Cause:** A pass inherited only the needed count of the one before it.
- **Fix:** It also inherits what earlier passes have written, and the status adds that to its own counts.
- **Cost:** One more field in the progress record.
- **Open:** A pass that follows lost state inherits nothing. `TestKnownBug404CountsOmitTheObjectsThatWereCopiedBeforeAStateLoss` shows it for
  `objects_needed`, from which `objects_new` is derived. The simulator reports no replaced or reused objects, so those counts are known only
  by reading, as is that 36b45491 did not count what it wrote. No fix was tried.
- **Test:** `TestCountsOfReplacedAndReusedObjectsSurviveAnotherListing`.
