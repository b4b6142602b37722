# Bug 118: a late write creates an absent key (open)

- **Found by** a model that audited the product; the manual lists it as a limit.
- **Symptom.** A request that is in flight during a fence or a cancel still publishes its object.
- **Cause.** Its only condition is that the key is absent, which no fence can falsify without showing an object.
- **Options, none built.** Publish every object through a recorded upload, as the marker is. That takes about five writes for each small object instead of one, and changes its ETag or drops its MD5.
- **Test.** `TestKnownBug118LateWriteCreatesAKeyAfterItsJobHasEnded`.
