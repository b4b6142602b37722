# A paused restore overwrote a new original

- **Found by:** A model testing the product.
- **Symptom:** A file that was written in the origin during a pause was replaced by the old copy, and the job was `done`.
- **Cause:** Only the listing checked the originals, and the publication was unconditional.
- **Fix:** Each task checks again, and sends an `OriginalGuard` with each publication. The destination publishes only under an
  absent key, or over the version that the task found unedited, which it checks again after staging. A version that only a fence
  has changed is renewed.
- **Rejected:** Storing the version in the manifest: it needs a new format, and leaves the manifests of paused jobs unprotected. A
  conditional deletion before the write: a crash would leave the key absent.
- **Cost:** Two `Stat` calls for each replaced original. A directory has no conditional rename, so an edit between the last one
  and the publication is still lost.
- **Test:** `TestContinuedRestoreKeepsOriginalsWrittenDuringItsPause`, `TestOriginalIsReplacedOnlyAtTheGuardedVersion`.
