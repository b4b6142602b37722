# Bug 393: an interrupted listing made a job forget the keys that had left the source

- **Found by:** a model testing the product.
- **Symptom:** A listed object left the source during a pause. The coordinator lost its state during the job's second listing, and the
  job was `done` without that object.
- **Cause:** A listing compared the source only with the newest pass that had a file, even if that pass's listing had been interrupted.
- **Fix:** Each listing after the first records its start and its end in the work store. A listing merges the needed keys of the
  interrupted passes with those of the last complete one. The coordinator's records cannot say which that is after a loss of
  state, and a merge of all passes would fail a key whose copy and receipt `--delete` has since removed.
- **Cost:** Two writes and a list request for each further pass.
- **Open:** A listing that an earlier release left incomplete still counts as complete, so the next pass does not fail a key that left the
  source before it was copied. `TestKnownBug393InterruptedListingOfAnEarlierReleaseHidesAKeyThatLeftTheSource` shows it with an
  interrupted pass whose start record is deleted. No fix was tried. The upgrade steps say to let listings finish first.
- **Test:** `TestInterruptedListingDoesNotHideAKeyThatLeftTheSource`.
