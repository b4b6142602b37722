# Bug 429: a rented coordinator counted only against the month of its start

- **Found by:** a model reading the code. It was repeated in the simulator, and not with real processes.
- **Symptom:** After a rental that reached into the next month, that month's jobs could still spend the whole budget, although the provider bills a part of the rental in it.
- **Cause:** The prepayment is settled at once, and spend belongs to the month in which it is settled.
- **Fix:** If the VM's termination and shutdown end in the next month, its whole cost is also carried into that month, like a forfeit near a month's end.
- **Cost:** That rental counts against two budgets, also if the coordinator ends early. The carry depends on a job having been charged for the rental.
- **Test:** `TestCoordinatorRentalThatSpansAMonthsEndAlsoCountsAgainstTheNextBudget`.
