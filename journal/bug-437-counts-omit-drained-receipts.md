# Bug 437: a stopped job's counts omit the objects that got a receipt in the drain

- **Found by** a model testing the fix of [bug 396](bug-396-published-key-fails-as-vanished.md), which added those receipts. **Open.** There was no time for a fix.
- **Symptom.** A canceled job's status had 150 replaced and verified objects, while its report and `verify` had 158. The report is right, and a resumed job counts all of them.
- **Cause.** A drained task returns no counts, so the coordinator's `Verified` and `Written` lack up to one segment for each task in flight.
- **Test.** `TestKnownBug437DrainedTaskDoesNotCountItsReceipts`.
