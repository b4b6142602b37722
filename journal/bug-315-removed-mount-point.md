# Bug 315: a mount whose mount point was removed with it was not listed

- **Found by** a model testing the product.
- **Symptom.** A mount below the source was unmounted and its mount point removed during the listing, as udisks and autofs do. The job was `done`, and `--delete` removed all 50 copies.
- **Cause.** The fix of [bug 295](bug-295-remounted-source.md) checks a mount point when it is opened, and the walker opens only the names that the parent has.
- **Fix.** After the read of a directory, the store opens each mount point that the directory had when the gateway started and that the read omitted. That triggers an automount,
  or fails with a transient error. A mount point that is already gone when the gateway starts belongs to bug 295.
- **Cost.** Removing a mount point that the job selects below its source stalls it as an unmount does.
- **Test.** `TestListingFailsWhileAMountPointIsRemoved`. No test uses autofs.
