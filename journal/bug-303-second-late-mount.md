# After an earlier late mount, a restored coordinator forgot the spend and a cancel

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** As in bug 277, if the job had seen a late mount of the work store before the backup.
- **Cause.** A mark counted as newer than the records only if its sequence was higher. The marks that the restored coordinator issued before the mount passed the true one.
- **Fix.** Sequences always follow the clock, and the job's records keep the interval that each term's first mark skipped. A mark in such a gap was issued
  from lost records, so the job is rebuilt from it; a cancel in the restored records stays in force. In a directory, a leader also reads its claim
  before each mark, so that it adds none to a store that was mounted during its term.
- **Tried.** Advancing the sequences by one, or by 65,536 in a term that finds a mark. A second term on a writable mount point, or 18 hours of retries, still passed the true mark.
- **Cost.** One read for each mark in a directory, and 21 bytes in the job's records for each term. Beyond 128 gaps the shortest is dropped.
  The read and the write are not atomic, so a mount between the two system calls is not seen.
- **Tests.** `TestMarkCountsAfterARestoreOnAWritableMountPointIfTheWorkStoreWasMountedLateBefore`, `TestCancelOnAWritableMountPointSurvivesTheMount` and
  `TestTermWritesNoMarkToADirectoryThatWasMountedAfterItsStart`.
