# Bug 415: a job was `done` while a sentinel that could not be removed stayed over a deferred object

- **Found by** a model testing the fix of [bug 389](bug-389-undeletable-file.md). No release had it.
- **Symptom.** The store refused to remove a sentinel whose directory had only a deferred object. The job was `done`, and nothing named the sentinel.
- **Cause.** A refused withdrawal was reported only by the keys that it failed, and a deferral publishes none.
- **Fix.** The listing marks the withdrawals whose directories have a deferred object. If the store refuses one, the sentinel's key fails at that destination, and so does the job.
  The destination answers from its stored locks, so a repeated task gets the same result. Each destination gateway also warns of the first sentinel that it cannot remove.
- **Failed first.** The warning alone left the exit code at 0.
- **Rejected.** Pausing, as release `36b45491` does: one protected file then blocks all other directories.
- **Cost.** One read per destination for each segment with such a withdrawal. The job's failures name the sentinel, but its row in the report stays `deferred`.
  Like any failure, it can withhold the sentinels of neighbouring directories.
- **Test.** `TestSentinelThatStaysOverADeferredObjectFailsByName`.
