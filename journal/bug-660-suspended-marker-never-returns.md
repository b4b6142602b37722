# Bug 660: after a cancel, another root's marker stayed suspended

- **Found by** a model's test of the fix of [bug 498](bug-498-marker-beside-another-root.md), which caused it.
- **Symptom.** `cp src dst --directory run1` was canceled after its first write. No later `cp src dst` restored the marker of `dst/run1`, so `verify` failed an intact copy.
  Two markers were false: a rerun with `--include` restored one over a half-changed copy, and any nested job recreated one that a consumer had deleted.
- **Cause.** A holder was only a name, hashed from its root and exact directories, without its filters. The absence of holders counted as a reason to restore.
- **Fix.** A holder's file has its directories, in the keys of the marker's root, and its filters. A completed job removes what it covers, by the rule for
  [unfinished deliveries](unresolved-changes.md). Whoever deletes the marker first writes a token, and a restoration requires and consumes the tokens. A job of the root itself deletes `suspended/` with the marker.

| For the deleted marker | Assessment |
|---|---|
| Restore only if the job has deleted a holder | A crash after that deletion would leave the marker absent |
| Delete `suspended/complete.json` after the restoration | The deletion could follow the next holder's write of it, and a job that changes a file would still need a holder |
| A token with a random name for each deletion | Chosen. The holder reads the marker again after it has written its file, so it or the restoring job sees the other |

- **Cost.** A suspension makes one more read and one more write, and a restoration two more listings and a read for each other holder. No released build has these files.
- **What remains.** A job that fails a key covers nothing, even a nested root whose keys have all arrived; nor does one that defers a key. The marker is then absent.
- **Correction.** A job that deferred a key at first covered its own holder, so a rerun with `--min-age` or `--existing skip` restored the marker over a half-changed copy. It now restores none.
  Hashing those options into the holder's name was rejected: an uninterrupted job that defers a changed key leaves the same state. Test: `TestJobThatDefersAKeyLeavesTheMarkerSuspended`.
- **Tests.** `TestJobThatCoversACanceledOneRestoresTheSuspendedMarker`, `TestJobThatCoversPartOfACanceledOneLeavesTheMarkerSuspended`, `TestNestedJobDoesNotRestoreAMarkerThatAConsumerHasDeleted`.
