# Bug 372: `--delete` keeps a copy whose provenance is of an earlier release or endpoint

- **Found by** a model testing the fix of [bug 323](bug-323-copied-provenance.md).
- **Symptom.** Release `36b45491` wrote a copy to a bucket, or the bucket's endpoint changed after the write. If a cancel had left that copy without a receipt, or if it was
  archived and its receipt was lost, the next job adopted it as another program's. `--delete` then kept it as `removed_at_source`, where `36b45491` deletes it.
  An archived copy with a receipt is deleted, and so is the copy of a job that is paused before the upgrade and resumed after it.
- **Cause.** Only a `hopcopysource` with this destination's hash shows a job's own write. Version 1 has no hash, and the hash includes the endpoint.
- **Kept as a cost.** Such an object equals one that a partner has copied with its metadata, from another destination or from a bucket of the same name on another server.
  Any rule that deletes it restores bug 323, which loses a partner's object. This result only keeps an object, and the report and `verify` name it.
- **Fix.** [The docs](../docs/selection.md#deleting) list the case, and `verify` no longer says that `cp --delete` removes every such object.
  A job that completes before the upgrade, or before the endpoint changes, gives each copy a receipt.
- **Test.** The case `version 1` of `TestProvenanceOfAnotherDestinationShowsNoOwnWrite`.
