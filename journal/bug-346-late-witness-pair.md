# Two delayed writes of a deleted witness counted as a restore

- **Found by** a model testing the product. **Partly fixed.**
- **Symptom.** The first attempts of both files of a [witness](bug-126-work-store-rolled-back.md) arrived after the next term had deleted them. At the next restart, a paused job forfeited its cap.
- **Cause.** Any witness with another identity counted, also one that an earlier term had already checked.
- **Fix.** The replicated state keeps the highest witness that a term has found. A mismatch up to that one is ignored while a later witness is intact.
- **Considered.** Trusting the newest witness alone. A backup that is restored after a term has run on the empty work store would go unnoticed.
- **Cost.** Up to two commits at the start of a term.
- **Open.** Coordinators that have lost their state still count every mismatch. A rented one does only if its `state.zip` is missing, corrupt or outdated. The error forfeits money, and never passes a cap.
  No rule over the present files can fix it: an intact witness beside an older one with another identity is also what the restore above leaves, and ignoring that would pass the cap.
  Each witness would have to record the one that its term has checked. That takes a new file or a read that jobs prepay in a bucket, and was not built for lack of time.
- **Tests.** `TestDelayedWritesOfADeletedWitnessAreNoRestore` and `TestKnownBug346DelayedWitnessWritesCountAsARestoreWithoutState`.
- **Superseded** by [the identity of the work store](work-store-identity.md).
