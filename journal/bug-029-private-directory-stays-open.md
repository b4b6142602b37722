# A `chmod 700` of a source directory did not reach the copy

- **Found by:** A model testing the product.
- **Symptom:** The copy kept mode 755 if the directory's first key was consumed, skipped or deferred.
- **Cause:** Only the first key below a directory was chosen to carry its mode, whether or not the job would update that key.
- **Fix:** The first unchanged key that can be updated carries it. An inventory page has a bitmap of the consumed objects and
  those of other programs.
- **Rejected:** Inspecting all keys below a directory that differs: a root with its own mode would cost that in every job.
- **Cost:** Up to one bit for each key of an inventory. A directory in which the job neither sends nor can update any key still
  keeps its mode.
- **Test:** `TestPrivateDirectoryReachesTheCopyIfItsFirstKeyIsNotUpdated`.
