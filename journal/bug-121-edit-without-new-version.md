# Bug 121: an edit that keeps the version is missed (open)

- **Found by** a model, in the limits that the manual and the journal record.
- **Symptom.** An edit through a memory mapping, by a write that was already running, or under a constant ETag is not copied.
- **Cause.** A job compares versions, and the store reports the same one before and after such an edit.
- **Not fixed.** Only reading every source object in every job would find it. No fix was built.
- **Test.** `TestKnownBug121EditThroughAMemoryMappingKeepsTheVersion` passes while the bug exists.
