# Bug 436: a pause writes no receipts for reused objects

- **Found by** a model testing the fix of [bug 396](bug-396-published-key-fails-as-vanished.md). **Open.** There was no time for a fix.
- **Symptom.** A job copied a duplicated directory inside the destination. A pause left 5 to 28 published objects without a receipt. Those that then left the source failed by name after the resume.
- **Cause.** `copyFromOrigins` returns the drain's cause before `sendEntries` reaches `writePartialReceipts`. The drain also abandons the copies in flight, which may still be published.
- **Workaround.** Remove from the source only the keys that `job report` calls `copied`.
- **Test.** `TestKnownBug436DrainWritesNoReceiptOfAReusedObject`.
