# Bug 184: a delayed PUT delivers a consumed object again (open)

- **Found by** a model testing the product.
- **Symptom.** With `--deliver-once`, the first of two PUTs arrives after the partner has taken the object.
- **Cause.** The condition that the key is absent holds again.
- **Tried and reverted.** Each whole object was an upload of one part, which completes at most once. That took up to 8 writes for each
  small object, and left no MD5. A pause left up to 1,024 open uploads, whose cleanup the required cost omitted, so each resume paused again.
  It could not cover an empty Azure blob or a directory marker.
- **Test.** `TestKnownBug184ObjectReturnsAfterItsConsumption`.
