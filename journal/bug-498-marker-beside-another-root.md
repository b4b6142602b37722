# Bug 498: a marker stayed while a job of another root changed the copy

- **Found by** a model testing the product.
- **Symptom.** `cp src dst --directory run2` wrote the root's marker while `cp src/run1 dst/run1` was copying. `cp src dst` replaced files below the marker of `dst/run1`. A job that ended beside another had `is_complete` without a marker.
- **Cause.** A job deleted only its own root's marker, and the last writer saw only that root's claims. The flag meant "the finish task has succeeded".
- **Fix.** Jobs that copy one tree with different roots run in order. Before its first change below another root's marker, a job suspends that marker, and restores it when it completes. A job without the root's marker reports `is_marker_withheld`. See [the rule](unresolved-changes.md).

| For the other root's marker | Assessment |
|---|---|
| State that a marker covers only its own root's jobs | A weaker promise |
| Delete it | A consumer would wait for ever, and `verify` would call an intact copy incomplete |
| Announce the nested job in each directory above it | It would create `.hopcopy/` in directories that never were destinations |
| Suspend and restore it | Chosen. A holder is named by its root and directories, so a rerun ends the suspension of a canceled job |

The listing records the nested roots, because a lookup for each directory of each written key could double a job's reads.

- **Cost.** A job for directories waits for a nested job of the same tree, and reads the marker once more. Each gateway of a destination that was not empty makes one more list request, and two reads for each directory above it whose path corresponds to one above the source. Each read of a root's last job has one more request. These overlap other requests, after a first version had exceeded the limit on sequential ones.
- **What remains.** The marker of another source is left alone, as is one that the credentials may not change, with a warning. No writer fences the restoration; it is undone if a writer appears in the check that follows it.
- **Wrong guess.** The first version suspended for publications and deletions. The stricter oracle found the withdrawal of a sentinel.
- **Tests.** The oracle's "change under the marker" now covers other roots, and it checks `is_complete`. `markers-of-other-roots-are-suspended-and-restored.history`, `job-for-directories-waits-for-a-nested-root.history`, `job-that-ends-beside-a-writer-has-no-marker.history`.
