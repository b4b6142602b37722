# Bug 105: a backup of running coordinators never started

- **Found by:** a model testing the product.
- **Symptom:** Restored from a backup that read `member/wal` before `member/snap`, the coordinators never got a leader.
- **Cause:** Only the write-ahead log was validated. etcd cannot start from a database that is ahead of it, and the same log was tried without end.
- **Fix:** Such a log is renamed to `inconsistent-*` and counts as lost. Because it shows that the disk is mounted, it permits an empty group without
  `--bootstrap`, and jobs continue from their spend marks. The manual states the backup procedure.
- **Cost:** A coordinator reads its log once more at each start.
- **Test:** `TestGroupStartsFromABackupWhoseDatabaseIsAheadOfItsLog`.
