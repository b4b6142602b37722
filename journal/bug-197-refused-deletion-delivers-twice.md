# After a refused deletion, `--deliver-once` sent a consumed object again

- **Found by:** A model testing the product.
- **Symptom:** The store refused a deletion, the partner then took the copy, and the key returned to the source. The next job sent it again.
- **Cause:** A refusal kept `FlagDeleting`, which also means that an absent copy may have been deleted by a job.
- **Fix:** A refusal sets `FlagDeletionRefused` instead.
- **Rejected:** No flag at all would make each retry publish the sentinel again. Version 4 for all receipt files would stop every downgrade.
- **Cost:** Only a receipt file with the new flag has version 4, which release `36b45491` does not read.
- **Test:** `TestObjectThatDisappearsAfterARefusedDeletionIsConsumed`, `TestOnlyARefusedDeletionRaisesTheFileVersion`.
- **Second check.** It showed that a DELETE which was applied, but answered with an error, counted as refused. The absent copy then counted as consumed, and a
  job was `done` without it. The key is now looked up after such an error: an absent copy is deleted, and a failed lookup keeps `FlagDeleting`
  (`TestAppliedDeletionThatIsReportedAsFailedCountsAsDeleted`).
