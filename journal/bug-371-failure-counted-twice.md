# Bug 371: a key that failed in the listing and in its task was counted twice

- **Found by:** a model testing the product.
- **Symptom:** "2 of 1 objects failed", and the report gave one destination the other's cause.
- **Cause:** The fix of [bug 281](bug-281-conflict-fails-other-destination.md) lets the listing count a failure at one destination while
  the others keep their work. A task that failed the key too counted it again.
- **Fix:** The task states how many of its failures the listing has counted, and does not name them again. The report prefers the
  listing's cause at the listing's destinations.
- **Cost:** None.
- **Test:** `TestKeyThatFailsInTheListingAndInItsTaskIsCountedOnce`.
