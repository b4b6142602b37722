# Bug 127: spend that is not priced, or counts in the wrong month

**Found by** a model that read the journal's recorded limits. One of four parts is fixed.

| Part | Result |
|---|---|
| A grant counts in the wrong month | **Fixed.** Gateways that were lost in January spent their grants in February, and a later job reserved that money again. A forfeit within one lease of a month's end now counts against both budgets. `TestGrantForfeitedBeforeAMonthsEndAlsoCountsAgainstTheNextBudget` |
| A billing period that starts after the 1st | **Open**, and reproduced by `TestKnownBug127InvoicePassesTheLedgerIfABillingPeriodStartsMidMonth`. If the tiers may restart on any day, no discount is safe beyond one day's volume. A fix needs the day as a new column of the profile, or gives up the tiers. `--prices` avoids it |
| A default storage class without the access check | **Open**, confirmed by reading: `AddOptionFees` prices only a class that the spec names. No fix was tried |
| A frozen gateway's retransmissions | **Open**, confirmed by reading: a socket holds back eight timeout retransmissions, which cover a minute. No fix was tried |

- **Tried and failed:** carrying all forfeits of a job that runs in a month's last 12 hours. It withheld so much that
  `TestConcurrentJobsStayWithinEachMonthsBudgetUnderFaults` could not use half of the second month's budget.
- **Cost:** such a forfeit lowers the next month's budget even if it was never spent. `Job` has the field `monthly_carried_nanodollars`.
