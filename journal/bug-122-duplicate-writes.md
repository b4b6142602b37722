# Bug 122: an object was written twice (partly fixed)

- **Found by** a model that audited the product; the manual listed it as a limit.
- **Symptom.** After a stall or a failure, a second gateway replaced an object with equal content.
- **Cause.** In a bucket, a gateway compared only the objects that were newer than its own writer, so one that joined later rewrote what its predecessor had published.
- **Fix.** It compares every object of the same size that is newer than the job's claim, and keeps an equal one.
  A gateway measures the lag of the provider's clock by its own writer file, and compares the attributes of a copy whose source has none.
- **Remains.** In a directory, a stall between the comparison and the rename; see [duplicate-writes.md](duplicate-writes.md). The bytes of a chunk without an acknowledgement are still sent again.
- **Given up: directories.** A lock on the existing file, from the comparison to the rename, was built. A writer that stalled there blocked its successor even after its fence, so a harmless duplicate became a job that never ends.
  No file system has a rename that is conditional on its target. Revoking the other writer's staged file was not built: it adds about six metadata operations to each replacement, and a network mount may cache the directory that announces it.
- **Given up: receipts.** With `--deliver-once`, a file that the partner takes between its publication and its receipt. After a crash, the destination looks the same as if the crash had preceded the publication, and no store publishes an object and a receipt atomically. The upload of a staged write would show whether it was completed, but only if its record outlived the receipt; that was not built. One of the two cases must lose or repeat the file, and hopcopy repeats it.
- **Cost.** A read of each object that a job replaces by one of the same size after it has written that key itself. One read for each gateway that meets an older object of the same size.
- **Tests.** `TestLaterWriterKeepsAnEqualObjectOfItsJob`, `TestEqualObjectIsKeptIfTheProviderClockLags`, `TestLaterWriterComparesTheCopyOfAnObjectWithoutAttributes`, `TestKnownBug122ObjectThatIsTakenBeforeItsReceiptIsPublishedAgain`.

Continued in [unanswered-writes.md](unanswered-writes.md).
