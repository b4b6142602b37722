# Bug 662 (open): the root's marker appears beside a nested job of another cluster

- **Found by** a model's test of the fix of [bug 498](bug-498-marker-beside-another-root.md), which misses this variant.
- **Symptom.** `cp src/run1 dst/run1` runs on one cluster, and `cp src dst --directory run2` on another. The second writes the marker of `dst` while `run1` is incomplete.
- **Cause.** Only a coordinator's queue orders the two. The nested job leaves no holder in a root without a marker, and the root's last writer reads no holders and lists only its own directories.

| Option, assessed by reading; none was built | Obstacle |
|---|---|
| The last writer reads the holders | The nested job has left none if it started before the root's first marker |
| The nested job announces itself in each corresponding directory above it | It creates `.hopcopy/` in directories that never were destinations, which its credentials need not permit |
| The last writer searches the root for owner records | Each job of a watch would list the whole root |

- **Workaround.** Run both jobs on one cluster, or use `--directory run1` for the first.
- **Test.** `TestKnownBug662MarkerAppearsBesideANestedJobOfAnotherCluster`.
