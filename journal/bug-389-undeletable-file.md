# Bug 389: one file that a directory refused to delete paused every job

- **Found by** a model testing the product.
- **Symptom.** A delivered file was immutable, or in a read-only directory. Each job that had to delete it, or withdraw it as a sentinel, paused and delivered nothing.
- **Cause.** The fixes of [bug 96](bug-096-one-key-blocks-job.md) and [bug 258](bug-258-refused-withdrawal.md) apply to an error of one key, and a directory reported each denial as one of the store.
- **Fix.** A denial of the rename that removes a file, which follows a successful write to the staging directory, is an error of that key. So is a denied removal of an empty directory,
  whose receipt stays for the next job.
- **Failed first.** With the same rule for the marker of a nested copy, that copy changed while its marker was visible, because a refused sentinel locks only its own directory.
  That denial still pauses the job.
- **Cost.** None. A denied write, also one that replaces an immutable file, pauses the job and names the path, as for any store that denies access.
- **Tests.** `TestFileThatCannotBeDeletedIsKeptAndNamed`, `TestSentinelFileThatCannotBeWithdrawnFailsOnlyTheChangesOfItsDirectory`, `TestNestedCopyDoesNotChangeWhileItsMarkerCannotBeWithdrawn`.
