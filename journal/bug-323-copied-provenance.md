# Bug 323: an object that a partner copied with its metadata counted as the job's own

- **Found by** a model that read the fix of [bug 115](bug-115-equal-file-counts-as-own.md).
- **Symptom.** A partner copied an object from another destination of the same source, with its metadata. If it was archived, or appeared
  during an unfinished job, the next job adopted it as its own write, and a later `--delete` removed it.
- **Cause.** `hopcopysource` named the source's version, but not the destination.
- **Fix.** Version 2 of the value ends in a hash of the provider, endpoint, bucket and prefix. Only a value with this destination's hash shows a job's
  own write. Any value of the source's version, also of version 1, still shows that an archived object need not be sent again.
- **Cost.** One more read for each archived copy without a readable receipt. `--delete` keeps such a copy, and one that an interruption left without a receipt,
  if 36b45491 wrote it or its endpoint has changed.
- **Tests.** `TestDeletionKeepsAnArchivedObjectThatWasCopiedWithItsMetadata`, `TestProvenanceOfAnotherDestinationShowsNoOwnWrite`.
