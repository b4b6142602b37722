# Bug 620: a declared loss did not count against its own month

- **Found by** a model's reading, while it fixed [bug 493](bug-493-declared-loss-ignored.md). Reproduced in the simulator.
- **Symptom.** A job pauses in January and is resumed in February. January's backups are restored and declared. February's budget is then whole again, although the job has spent from it.
- **Cause.** The forfeit of a paused job counted only in the month of the pause that the restored records show.
- **Fix.** It also counts against the month of the declaration. See [the rule](metered-spend.md).
- **Cost.** As for other spend that could fall in either month, both budgets count it.
- **Test.** `TestDeclaredLossCountsAgainstTheMonthOfItsDeclaration`.
