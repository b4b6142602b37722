# Bug 385: an empty share that was mounted during the listing failed as a missing mount

- **Found by** a model testing the fix of [bug 295](bug-295-remounted-source.md). No release had it.
- **Symptom.** A share below the source had files in an earlier job, was now empty, and was mounted after the listing had started, as an automounter does. The job failed with
  "the directory is empty, and was a mount point in an earlier listing".
- **Cause.** The check used only the mount table of the listing's start.
- **Fix.** Before it fails the directory, the listing opens it again, and accepts it if that descriptor is on another mount than its parent and has no entry.
  A share with entries still fails, because the listing has then read the directory that the share hides.
- **Cost.** None.
- **Tests.** `TestMountThatAppearsDuringTheListingMayBeEmpty`, `TestOnlyAMountWithoutEntriesIsAnEmptyMount`. No test uses autofs.
