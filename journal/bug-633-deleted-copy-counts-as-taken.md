# Bug 633: `--deliver-once` counted a copy that another root's job had deleted as taken

- **Found by** a model testing the fix of [bug 631](bug-631-taken-copy-of-another-root.md).
- **Symptom.** A job deleted or withdrew a copy. A later job with another root of the same tree ended `done` without sending it.
- **Causes.** The lookup in other roots skipped tombstones. A key with an own receipt was not looked up at all. Compaction drops a tombstone after an hour. A claim that outlasted its job, because of an earlier cancel, also made the write report a consumption; a new history showed that after the first three were fixed.
- **Fix.** An absent copy counts as consumed only if no root has a deletion, made or begun, that is as new as its receipt. A root without a receipt of the key is searched in its delivery records. A job that deletes a copy that it has not written first removes the key's claims in the other roots. See [the rule](unresolved-changes.md).
- **Rejected.** Undoing 631: the withdrawal and the claim do not depend on it. Keeping tombstones forever: those that are already dropped would stay lost. Writing the tombstone into the other roots: only a root's owner writes its receipts.
- **Cost.** With another root, every job inspects each consumed key: one stat, and for each batch the receipts and delivery records of those roots. So does any `--deliver-once` job for a key that sorts before a parent's `.hopcopy/`, because its page may end before the listing has met that root. In a bucket, the deletion of adopted copies takes one list for each directory of a segment.
- **In doubt the key is sent.** Receipts have whole seconds, so a copy that is delivered again within the second of its deletion, and then taken, arrives once more.
- **What remains, by reading.** A job does not see a deletion in a root that its credentials cannot read, or cannot remove a claim where they cannot write. The order of two roots' receipts relies on the gateways' clocks.
- **Tests.** `copy-deleted-by-another-root-*`, `copy-withdrawn-by-another-root-*`, `compacted-deletion-*` and `claim-of-a-copy-that-another-root-withdraws-*.history`, and `TestDeliverOnceConformance`. The oracle now forbids a consumption after a deletion by any root, where it had only the job's own.
