# A `chmod 700` of a source directory did not reach the copy

- **Found by:** A model testing the product.
- **Symptom:** The copy kept mode 755 if the directory's first key was consumed, skipped or deferred.
- **Cause:** Only the first key below a directory was chosen to carry its mode, whether or not the job would update that key.
- **Fix:** The first unchanged key that can be updated carries it. An inventory page has a bitmap of the consumed objects and
  those of other programs. A deferred key whose own older copy is below a more permissive directory gets a second entry, which
  only removes permissions from the directories above that copy.
- **Rejected:** Inspecting all keys below a directory that differs: a root with its own mode would cost that in every job.
- **Cost:** Up to one bit for each key of an inventory. One lookup for each such deferred key.
- **Open:** A directory that holds no copy from this source, because all are consumed or another program's, keeps its mode until
  the next delivery into it, which sets the mode first. No delivered file is exposed. The inventory derives directory modes from
  objects, so it does not see a directory whose copies are all consumed; a lookup of those was not built.
  `TestKnownBug029DirectoryWithoutACopyKeepsItsMode` shows it.
- **Test:** `TestPrivateDirectoryReachesTheCopyIfItsFirstKeyIsNotUpdated`,
  `TestPrivateDirectoryReachesTheCopyIfAllItsKeysAreDeferred`.

## Second reader

Another model checked the narrowed `TestKnownBug029DirectoryWithoutACopyKeepsItsMode`. It still asserts the exact wrong mode, for the
case that remains. Its former scenario, a key deferred by `--min-age`, is in `TestPrivateDirectoryReachesTheCopyIfAllItsKeysAreDeferred`,
which requires mode 700.
