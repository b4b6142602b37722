# Bug 491: an attaching submit lifted the monthly budget

- **Found by** a model testing the API.
- **Symptom.** A submit with `reservesQuote`, and then the same without it, spent $0.0037 under a budget of $0.001.
- **Cause.** The budget was reserved under the old spec, which reserves only a quote. The new one then counted its whole cap as reserved.
- **Fix.** The spec is stored before any decision on money. See [the rule](metered-spend.md).
- **Cost.** None.
- **Tests.** `TestAttachingSubmitKeepsTheJobWithinTheMonthlyBudget`, `TestCommitmentsFitTheMonthlyBudgetAfterEachRandomCommand`.
