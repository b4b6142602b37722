# Bug 433: a resume discarded the receipts that a drain had written

- **Found by** a model testing the fix of [bug 396](bug-396-published-key-fails-as-vanished.md). No release had it.
- **Symptom.** A job from a bucket to a directory was paused, and the keys that its report called `copied` were removed from the source. The objects had `mtime` metadata.
  The resumed job failed about 10 of those keys, and their receipts were gone.
- **Cause.** Such a copy has another time than the listing, so the segment's next task read the source's attributes. That read failed the key, and the task replaced the partial receipt file with one that lacked it.
- **Fix.** During a transfer, a copy with a receipt of the listed version stays verified if that version has left the source. It keeps its time.
- **Cost.** None. Copies that are still in the source get an update of their time, so, from reading the code, a second drain of that segment may write no further receipts. That is the open part of bug 396.
- **Test.** `TestReconcileKeepsTheReceiptOfACopyWithARestoredTimeAfterItLeavesTheSource`.
