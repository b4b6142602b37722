# Open: another program's equal file can count as the job's own

- **Found by:** A model testing the product.
- **Symptom:** A file with the source's content, mode and time is written while a job owns the destination. The job adopts it, and
  a later `--delete` removes it.
- **Cause:** A directory and Cloud Storage have no mark of the writer, so the evidence of an unfinished job's write is its time.
- **Fix:** None. Given up after one attempt.
- **Tried:** A build without that evidence kept the other program's file. It also kept the copies that an interrupted job had
  written without a receipt, so `TestDeletionRemovesAdoptedWritesOfAnUnfinishedJob` failed for a directory and for Cloud Storage.
  That breaks the promise of `--delete` after any ordinary interruption, so it was not kept.
- **Not built:** A mark of the writer, as an extended attribute of each file and as metadata in Cloud Storage, or an intent for
  each new object. Either could satisfy both promises.
- **Test:** `TestKnownBug115EqualFileWrittenDuringAJobIsDeletedAsItsOwn` passes while the bug exists.
