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

## Fixed: no record at all

Release `36b45491` recorded no mount. If a mount was missing in every job since the upgrade, or if all records were lost, the source and the
receipts were exactly those of a directory whose files had been deleted. This was first given up, because no rule can delete in one case and keep
in the other. That assumed that the job must delete. It need not: an absent record means unknown, and the user can say which case it is.

A job writes `job-v1-JOB` beside the mount records before its first receipt. A receipt whose job has no such file gives its absent key
`SourceUnmounted`. A job with `--confirm-mounts` deletes those keys, and after its listing has recorded the mounts it writes `confirmed-v1`.

| Option (only the chosen ones were built) | Result |
|---|---|
| A flag in each new receipt | It survives the loss of `.hopcopy/mounts/`, which is the second half of the bug |
| One record for each source, written if the destination has no receipt from it | Proving that reads every receipt of the other sources, on each gateway, before its first write. After a loss, new deliveries would stay undeletable too |
| **One record for each job** | Chosen. It needs no read in a first pass, and is written concurrently with the mount records |
| Clear it by creating a file at the destination | One step for each destination, with a hash in the path and another tool for each kind of store |
| **Clear it by a flag** | Chosen. It does not override a recorded mount that is missing, so a flag that stays in a script is no worse than release `b480bf6a` |

Three cases shaped the details:

- A job that an earlier release paused keeps its ID, so its new record would cover its old receipts. After its first pass, a job writes the record only if it has no receipt yet.
- A job with globs records only the mounts of the keys that it selects, so its confirmation carries its selection's ID.
- `b480bf6a` recorded mounts, but not which receipts they cover, and its destinations may hold those of `36b45491`. They need the step too.

The rule did not make `known_mounts.go` needless. It answers only whether the records are complete, and they must still be kept and compared.

- **Cost.** For a directory source, one more write by each destination gateway in each pass that delivers, and one empty file for each such job, which is never
  removed. In a later pass, one listing of the receipt files. Not timed.
- **Test.** `TestDeletionKeepsCopiesWithoutAMountRecordUntilTheMountsAreConfirmed`, `TestConfirmationOfMountsCoversNeitherADryRunNorAnotherSelection`,
  `TestDeletionKeepsTheCopiesOfEachReleaseUntilTheMountsAreConfirmed`, `TestJobRecordsItsMountsOnlyBeforeItsFirstReceipts`.
