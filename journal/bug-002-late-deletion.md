# Bug 2: a late deletion removed a directory of verified objects

- **Found by** a model testing the product.
- **Symptom.** With `--delete`, a gateway stalled between the comparison of a file and its removal. Another gateway deleted the file and published a
  directory of that name, which the first then removed recursively. The job was `done`.
- **Cause.** That of [bug 1](bug-001-late-withdrawal.md). The directory store also removed whatever had the name, with all below it.
- **Fix.** The fence of bug 1 removes the directory into which the stalled call renames. `DeleteObject` also moves no directory, and puts back a file
  that is not the one that it compared.
- **Cost.** That of bug 1, and a few more system calls for each deletion.
- **Tests.** `TestLateWithdrawalKeepsTheRepublishedSentinel`, `TestDeletionKeepsWhatReplacedTheComparedFile`.

## Second reader

Another model confirmed that `TestLateWithdrawalKeepsTheRepublishedSentinel` fails on the parent of its fix, and that
`TestDeletionKeepsWhatReplacedTheComparedFile` fails without the comparison of the moved file. The replaced reproduction script was
weaker than the original: it delayed only a rename by relative name, so its setup failed on `36b45491`. It now matches both forms of
the path. It shows the bug on `36b45491`, and passes with the fix. Its control passes on both.
