# Bug 634: an unanswered request in one directory stopped the jobs for all others

- **Found by** a model testing the fix of [bug 118](bug-118-late-request-changes-a-completed-copy.md).
- **Symptom.** On S3, after a gateway crash and a cancel during a replacement in `run1/`, a job for `run3/` waited 20 minutes.
- **Cause.** The final check read the records of the whole root, whatever the job's directories. It could also rewrite an object outside them.
- **Fix.** It considers only the keys in the job's directories, in its own root and in those above and below it. See [the rule](unresolved-changes.md).
- **Cost.** None. A job that covers such a key still waits if the key has several recorded versions and one of them is in place.
- **Tests.** `late-replacement-does-not-block-other-directories.history`, in which `--min-age` shows that no wait has happened, and `TestUnrevokedRequestIsReportedUntilItsVersionIsGoneOrItExpires`.
