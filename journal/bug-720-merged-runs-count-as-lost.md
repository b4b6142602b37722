# Bug 720, open: `verify` reports receipts as lost although none was

- **Found by** the model test, `-run GeneratedConcurrent -seeds 21265-21265`. f39895f7 has it too.
- **Symptom.** Four jobs with `--publish-last --min-age` defer every key, and a `--directory` job follows. `verify` then reports the `hold` runs of the first four as `corrupt_metadata`.
- **Suspected cause, not confirmed.** The last job's merge of those runs has no output file. `findLostRuns` recognizes a merge only by its output, so the deleted inputs count as [lost](bug-650-watch-hides-lost-receipts.md). No fix has been tried.
- **Workaround, not tried.** A job for the whole root that filters and defers no key resets the counts.
- **Test.** `known-bugs/720.history`.
