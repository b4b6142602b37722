# Bug 404: after a second listing, replaced and reused objects counted as new

- **Found by:** a model testing the product.
- **Symptom:** A job replaced 30 objects and reused one. After a pause and a resume it reported 31 new objects, and none replaced or reused.
- **Cause:** A pass inherited only the needed count of the one before it.
- **Fix:** It also inherits what earlier passes have written, and the status adds that to its own counts.
- **Cost:** One more field in the progress record.
- **Open, by reading and without a test:** A pass that follows lost state inherits nothing, and 36b45491 did not count what it wrote.
- **Test:** `TestCountsOfReplacedAndReusedObjectsSurviveAnotherListing`.
