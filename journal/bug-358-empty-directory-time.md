# Bug 358: `--delete` overwrote the time of a delivered empty directory

- **Found by:** a model testing the product.
- **Symptom:** One job delivered `run/` as an empty directory, and kept its old files. A later job with `--delete` removed them,
  and was `done` with `run/` at the current time.
- **Cause:** The listing compared the directory before the deletions changed its time.
- **Fix:** A deletion below an empty directory of a source file system carries that directory's time. Each segment sets it after
  its deletions.
- **Cost:** One lookup at the source for each such directory, and one update and sync for each segment.
- **Test:** `TestDeletionKeepsTheTimeOfADeliveredEmptyDirectory`.
