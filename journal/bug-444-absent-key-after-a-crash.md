# Bug 444: a crash during a replacement on NFS left the key absent

- **Found by** a model reading the code. A test that rejects `RENAME_EXCHANGE`, and fences the writer between its two steps, reproduced it.
- **Symptom.** A key that had a complete version had none until a job wrote it again, and none at all after a cancel.
- **Cause.** The writer [moves the old file away, and links the new one](conditional-rename.md). The fence removed both.
- **Fix.** The writer first links the verified file beside the slot. A fence that finds the compared file in the slot gives that link the key, unless the key exists. See [the rule](unresolved-changes.md).
- **Rejected.** Restoring the old file: its new ctime fails the successor's write. Linking the old file aside and renaming over it: the key is never absent, but a file that the partner renames there in between is lost.
- **Cost.** One link and one unlink for each replacement without `RENAME_EXCHANGE`.
- **What remains.** The key is absent from the crash until the fence. With `--deliver-once` the fence publishes nothing, because the partner may have taken the new file; that key fails by name. No test has used NFS.
- **Test.** `TestFenceLeavesAReplacedKeyWithOneOfItsVersions`.
