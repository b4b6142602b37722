# Two delayed writes of a deleted witness counted as a restore

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** The first attempts of both files of a [witness](bug-126-work-store-rolled-back.md) arrived after the next term had deleted them. At the next restart, a paused job forfeited its cap.
- **Cause.** Any witness with another identity counted, also one that an earlier term had already checked.
- **Fix.** The replicated state keeps the highest witness that a term has found. A mismatch up to that one is ignored while a later witness is intact.
- **Considered.** Trusting the newest witness alone. A backup that is restored after a term has run on the empty work store would go unnoticed.
- **Cost.** Up to two commits at the start of a term. Coordinators without state, as rented ones are, still count every mismatch.
- **Test.** `TestDelayedWritesOfADeletedWitnessAreNoRestore`.
