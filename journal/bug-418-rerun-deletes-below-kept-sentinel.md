# Bug 418: the second `--delete` job deleted files below a sentinel that could not be removed

- **Found by** a model testing the fix of [bug 389](bug-389-undeletable-file.md). No release had it.
- **Symptom.** The store refused to withdraw a sentinel, and the first job deleted nothing below it. The same command then deleted those copies while the sentinel stayed visible.
- **Cause.** A copy that was kept only because of the lock got `FlagDeletionRefused`. Its retry counted as no change, so the next job withdrew nothing and recorded no lock.
- **Fix.** Such a copy gets the flag only if the source has lost the sentinel too, whose own deletion each job retries first.
- **Cost.** While the refusal lasts, each job fails again, and withdraws the sentinels above that directory.
- **Test.** `TestNoRerunDeletesBelowASentinelThatCannotBeWithdrawn`.
