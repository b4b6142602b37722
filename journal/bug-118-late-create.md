# Bug 118: a late write creates an absent key (open)

- **Found by** a model that audited the product; the manual lists it as a limit.
- **Symptom.** A request that is in flight during a fence or a cancel still publishes its object.
- **Cause.** Its only condition is that the key is absent, which no fence can falsify without showing an object.
- **Tried.** Bug 184 built the only known remedy: each object is a recorded upload of one part, which the end of the job discards. It needs up to 8 writes for each small object, and the copy has no MD5, so an ETag comparison by other tools fails. It cannot cover an empty Azure blob, and was reverted.
- **No remedy.** An object that the provider refuses to rewrite keeps its version, so the condition of a late replacement stays true.
- **Tests.** `TestKnownBug118LateWriteCreatesAKeyAfterItsJobHasEnded`.
