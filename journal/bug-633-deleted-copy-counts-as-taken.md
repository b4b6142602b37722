# Bug 633: `--deliver-once` counted a copy that another root's job had deleted as taken

- **Found by** a model testing the fix of [bug 631](bug-631-taken-copy-of-another-root.md).
- **Symptom.** A job deleted or withdrew a copy. A later job with another root of the same tree ended `done` without sending it.
- **Causes.** The lookup in other roots skipped tombstones. A key with an own receipt was not looked up at all. Compaction drops a tombstone after an hour. A claim that outlasted its job, because of an earlier cancel, also made the write report a consumption; a new history showed that after the first three were fixed.
- **Fix.** An absent copy counts as consumed only if no root has a deletion, made or begun, that is as new as its receipt. A root without a receipt of the key is searched in its delivery records. A job that deletes a copy that it has not written first removes the key's claims in the other roots. See [the rule](unresolved-changes.md).
- **Rejected.** Undoing 631: the withdrawal and the claim do not depend on it. Keeping tombstones forever: those that are already dropped would stay lost. Writing the tombstone into the other roots: only a root's owner writes its receipts.
- **Cost.** With another root, every job inspects each consumed key: one stat, and for each batch the receipts and delivery records of those roots. So does any `--deliver-once` job for a key that sorts before a parent's `.hopcopy/`, because its page may end before the listing has met that root. In a bucket, the deletion of adopted copies takes one list for each directory of a segment.
- **In doubt the key is sent.** Receipts have whole seconds, so a copy that is delivered again within the second of its deletion, and then taken, arrives once more.
- **What remains, by reading.** A deleting job cannot remove a canceled job's claim in a root where it may not write. The order of two roots' receipts relies on the gateways' clocks.
- **Tests.** `copy-deleted-by-another-root-*`, `copy-withdrawn-by-another-root-*`, `compacted-deletion-*` and `claim-of-a-copy-that-another-root-withdraws-*.history`, and `TestDeliverOnceConformance`. The oracle now forbids a consumption after a deletion by any root, where it had only the job's own.

## A root that the job cannot read

Any error of another root but an outage counted as "no deletion", so the job was `done` without the key. Now the copy counts as unreadable if that root is known to exist:
the key fails by name, `--existing replace` sends it, and a warning names the root and the error.

| Root | Known by |
|---|---|
| In a directory | Its `.hopcopy` |
| Below the destination in a bucket | The error itself, because a grant for the destination covers it |
| Above the destination in a bucket | The empty file `.hopcopy/enclosing-deletion`, which its job writes in the nested root before it deletes a copy with a receipt there |

- **Rejected.** Failing the key after every denial above a bucket root: a grant for one prefix is the usual one, so each rerun of `cp runs/41 B/41` would fail all taken keys.
  Sending the key: that repeats all of them. A time in the file, to spare later deliveries: it would rely on clocks again.
- **Cost.** One read for each denied enclosing root in a listing and in each inspection. A deleting job makes one lookup and one write for each nested root of a segment.
  Once the file exists, jobs with the narrow grant fail taken keys until someone deletes it. A deletion by an earlier release left no file, and a job that cannot write it only warns.
- **Tests.** `TestCopyIsNotConsumedIfAnUnreadableEnclosingRootMayHaveDeletedIt`, `TestCopyIsNotConsumedBelowAnUnreadableNestedRoot`, and on real processes `TestDeliverOnceFailsAKeyThatAnUnreadableEnclosingRootHasDeleted`.
