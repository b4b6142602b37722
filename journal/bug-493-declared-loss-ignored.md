# Bug 493: the status and the budget ignored a declared loss

- **Found by** a model testing the product.
- **Symptom.** After `work-store init --lost`, a paused job with a cap of $20 still showed $0.37, and a job of another region got $15 of a budget of $21.
- **Cause.** Only a coordinator applied the loss. The commands that read the work stores without one never read its identity.
- **Fix.** They read it, and count the cap of each unfinished job whose record precedes the loss. See [the rule](metered-spend.md).
- **Cost.** One more read of each work store.
- **Test.** `TestDeclaredLossCountsAgainstTheBudgetOfOtherSourceRegions`.
