# Bug 466: a backup undoes a forfeit that the work store could not record

- **Found by:** seed 410206 of `TestRandomFaultSchedulesKeepThePromisesWithABilledWorkStore`, on `d707a491`. It fails in the same way on `69726324`.
- **Sequence:** the work store becomes read-only, and the job pauses at $0.7294. A backup is taken. The state is lost, so the new leader forfeits all that the work store's record allows, and reports $0.7415.
  It cannot record that. The backup is then restored, and is no older than the record, so the status shows $0.7294 again.
- **Effect:** `spent_usd` decreases, which the manual rules out. Both figures are at least the bill, and nothing is spent between them, because spending needs a writable work store.

After the second restore, no store holds the higher figure, so only not reporting it would help.

| Option | Why not |
|---|---|
| Report the record's settled spend until the forfeit is recorded | That is below what the status showed before the loss, and can be below the bill |
| Answer no status for a recovered job until its forfeit is recorded | Not built. It would be sound, but it hides the job and its reason during the outage that the operator must repair |

`TestKnownBug466BackupUndoesAForfeitThatTheWorkStoreCouldNotRecord` has the sequence. The schedule and its check are unchanged.

## Fix

"Only not reporting it would help" was a wrong guess: the work store does hold the higher figure, in the record that the stop could not replace.
A leader that cannot prove its records to be the newest now withholds that record's whole amount, although its own records have lowered it. Without gateways, that is forfeited.

- **Cost.** A leader change between a job's stop and the record of that stop forfeits the job's last leases and step.
- **Remainder.** A cap that was lowered below that amount during the same outage still holds, so the figure can then fall to it. That command was not acknowledged.
- **Test.** `TestBackupKeepsAForfeitThatTheWorkStoreCouldNotRecord` replaces the test above.
