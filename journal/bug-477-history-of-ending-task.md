# Bug 477: `history` omitted the keys of a task that ended during the query

- **Found by** a model reading the design, and reproduced by another.
- **Cause.** A task writes its outcomes and deletes its intent. The query read a deleted intent as an empty file. One listing can also pass the name of the outcomes before they exist, and reach that of the intent after its deletion.
- **Fix.** By [the rule](errors-are-not-absence.md), the query lists twice and takes the union. For a deleted intent it lists again, and reads the job's new files within the intent's range of keys, which keeps the output in order.
- **Rejected.** Failing the query: beside a watch it might never succeed. Starting again: rows are already printed.
- **Cost.** Twice the listing requests, and two more listings for all the intents that have ended by the time one is missed. The reads are unchanged.
- **Test.** `TestSearchHasTheKeysOfATaskThatEndsAtAnyStep`.
