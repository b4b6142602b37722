# Bug 295: a remount of the source truncated the listing

- **Found by** a model testing the product.
- **Symptom.** A share was unmounted for 2 s during the listing. The job was `done`, published the sentinel, and with `--delete` removed 164 of 200 copies.
- **Cause.** The walker opens each directory by its path, and a second listing of the bare mount point counted as proof that the remaining keys were deleted.
- **Fix.** That of [bug 300](bug-300-remounted-destination.md). The listing retries, and resumes after its last key once the share is back.
  A gateway that starts during the unmount cannot know a mount below the root, so each listing records those mount points in the work store, by source.
  A recorded directory that is empty and not mounted fails by name, which keeps its copies. The mounts were not added to the identity that the leader pins,
  because the listing itself triggers automounts, and each later gateway would then pause the job.
- **Cost.** That of bug 300. One work store write for each new mount point, and one list request in a listing that has a mount point or an empty directory.
  A former mount point that stays empty fails every job until it is removed or excluded.
- **Test.** `TestListingFailsWhileItsFileSystemIsUnmounted`, `TestDeletionKeepsTheCopiesOfAMissingMount`.

## Fixed: any state of the mount point, and another work store

A missing mount was still not detected if its mount point had entries or was removed, if it held the source itself, or if the work store was new.

- **Fix.** The rule no longer depends on what the listing finds. Before it deletes a key, the listing walks up from the key's resolved directory to the first mount point.
  If it passes a recorded one that is not mounted, it keeps the copies and warns. The listing records each mount that holds a listed key, and each destination
  records those of its receipts before it writes them.
- **Rejected.** A field in each receipt: an unchanged copy keeps its old receipt, so the copies of release `36b45491` would never get one. A part of the source's version:
  versions are also compared with those of a destination, which has other mounts.
- **Cost.** Four `statx` for each directory. For each mount other than `/`, one write by each destination gateway in each pass. One list request at a destination with keys to delete.
  After files have moved off a mount for good, `--delete` keeps copies below its path until the user removes the record. Wire version 9.
- **Test.** `test/e2e/missing_mount_linux_test.go`.

## Given up

Release `36b45491` recorded no mount. If the mount is missing in every job since the upgrade, the source, the receipts and the work store are exactly those of a
directory whose files were deleted, which `--delete` must remove. No rule satisfies both. `TestKnownBug295DeletionRemovesTheCopiesOfAMountWithoutARecord` shows it.
