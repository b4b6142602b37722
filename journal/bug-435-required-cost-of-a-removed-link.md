# Bug 435: a paused job's required cost uses a link that has left the profile

- **Found by** a model testing the fix of [bug 427](bug-427-removed-link-is-free.md), which added that pause. **Open.** There was no time for a fix.
- **Symptom.** The coordinator restarted with a profile without the job's direct link. The job paused, and required $0.93. Resumed with that cap, it paused again, and required $1.69 for the relay route.
- **Cause,** from reading the code. The pause makes no new plan, so `computeRequiredBudget` prices the remaining work from the stored one.
- **Workaround.** Resume with the amount that the second pause states.
- **Test.** `TestKnownBug435RequiredCostUsesThePriceOfALinkThatLeftTheProfile`.
- **Superseded** by [unknown costs, times and claims in the coordinator](coordinator-upper-bounds.md).
