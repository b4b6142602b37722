# Bug 380: a former mount point kept every listing from resuming

- **Found by** a model testing the fix of [bug 327](bug-327-resumed-in-missing-mount.md). No release had it.
- **Symptom.** After the data had moved from a volume to a plain directory at the same path, each crash of the source gateway restarted the listing, and the sixth failed the job.
- **Cause.** Any recorded mount above the checkpoint that was not mounted asked for a new pass.
- **Fix.** Only an empty mount point below the source does, because only that fails by name in a new listing.
- **Cost.** None.
- **Test.** `TestListingResumesInAFormerMountPointThatHasEntries`.
