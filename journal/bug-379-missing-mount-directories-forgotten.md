# Bug 379: `--delete` forgot the empty directories of a missing mount

- **Found by** a model testing the fix of [bug 295](bug-295-remounted-source.md). No release had it.
- **Symptom.** Once the mount was back, such a directory was delivered again although it had been consumed, or was adopted and never deleted.
- **Cause.** The kept copies were still retired, and a job with `--delete` drops the receipt of each directory that it retires.
- **Fix.** A directory that is kept for a missing mount is not retired.
- **Cost.** None.
- **Test.** `TestEmptyDirectoryOfAMissingMountKeepsItsReceipt`.
