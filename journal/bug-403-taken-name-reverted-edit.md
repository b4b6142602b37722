# Bug 403: a taken name at one destination replaced an edit at a complete one

- **Found by:** a model testing the product.
- **Symptom:** One destination got its marker early, and its partner edited a file. A key's name was taken at the other, where
  `--delete` removed an unrelated copy. The job listed again, replaced the edit and removed the marker.
- **Cause:** The needless listing of [bug 387](bug-387-taken-name-sent-twice.md).
- **Fix:** That of bug 387. A listing that is needed, as after a pause, a loss or a freed name, still compares every destination.
- **Cost:** None.
- **Test:** `TestNameThatNoDeletionFreesFailsAfterTheDeletions`.
