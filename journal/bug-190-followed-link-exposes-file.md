# `--copy-links` made a file of a private directory readable by all users

- **Found by:** A model testing the product.
- **Symptom:** A link in a public directory led to a file of mode 644 in a directory of mode 700. Its copy had mode 644 in a
  public directory.
- **Cause:** The object had the target's mode and the link's directory modes.
- **Fix:** The object lacks the bits of each class that cannot search a directory on the target's path. Directories on the link's
  own path and above the source are exempt, as for any file, so links within a private home directory keep their modes.
- **Cost:** One more `lstat` for each key with `--copy-links`. The version omits those directories, so an existing copy keeps its
  mode until its file changes.
- **Test:** `TestFollowedLinkExposesNoFileOfAPrivateDirectory`.
