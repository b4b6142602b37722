# Open: another program's equal file can count as the job's own

- **Found by:** A model testing the product.
- **Symptom:** A file with the source's content, mode and time is written while a job owns the destination. The job adopts it, and
  a later `--delete` removes it.
- **Cause:** A directory and Cloud Storage have no mark of the writer, so the evidence of an unfinished job's write is its time.
- **Fix:** None. No fix was built.
- **Rejected:** Dropping that evidence: `--delete` would keep every copy that an interrupted job wrote without a receipt. An
  intent for each new object would prove the writer, at the cost of one more durable write for each chunk.
- **Test:** `TestKnownBug115EqualFileWrittenDuringAJobIsDeletedAsItsOwn` passes while the bug exists.
