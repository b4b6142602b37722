# Bug 656: a watch misses an edit that arrives during its start

- **Found by** a model that edited the delivery file while a partner's server was slow.
- **Symptom.** The watch kept the old filter, and sent excluded keys in every later run.
- **Cause.** The baseline of the change detector was taken after the read of the file and the region lookups.
- **Fix.** The baseline of the delivery file and of each filter file precedes its read. An edit in between costs one needless restart.
- **Cost.** None.
- **Test.** `TestWatchExitsAfterAnEditDuringItsStart`.
