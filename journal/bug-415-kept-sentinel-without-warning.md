# Bug 415: a sentinel that could not be removed stayed over a deferred object without a warning

- **Found by** a model testing the fix of [bug 389](bug-389-undeletable-file.md). No release had it.
- **Symptom.** The store refused to remove a sentinel whose directory had only a deferred object. The job was `done`, and nothing named the sentinel.
- **Cause.** A refused withdrawal was reported only by the keys that it failed, and a deferral publishes none.
- **Fix.** Each destination gateway warns of the first sentinel that it cannot remove.
- **Rejected.** Pausing, as release `36b45491` does: one protected file then blocks all other directories. The job does not change the sentinel's directory, and its marker says `partial`.
- **Cost.** None.
- **Test.** `TestJobNamesASentinelThatStaysOverADeferredObject`.
