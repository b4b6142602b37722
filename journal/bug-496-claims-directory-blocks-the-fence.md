# Bug 496: a crash during the removal of the claims blocked a directory

- **Found by** a model testing the product.
- **Symptom.** A gateway died at the end of a `--deliver-once` job. That job and every later one waited for "read claims: is a directory".
- **Cause.** The deletion moves `publications/`, which has a directory `claims`, into the writer's staging directory. The fence took each entry of that name for a batch's record.
- **Fix.** Only a regular file is a record. A destination that is blocked already recovers at its next fence. See [the rule](unresolved-changes.md).
- **Rejected.** A name for deleted trees that the fence does not interpret: it would not free those destinations.
- **Cost.** None.
- **Test.** `TestFenceRemovesTheClaimsThatACrashedWriterWasDeleting`.
