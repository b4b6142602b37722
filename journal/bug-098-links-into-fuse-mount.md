# Bug 98: files behind links into a FUSE mount failed as changed

- **Found by** a model testing the product.
- **Symptom.** With `--copy-links`, 39 to 49 of 61 unmodified files failed in every job.
- **Cause.** Whether a version includes the inode number was decided by the link's directory, but cached for the target's device. The first key decided for each process.
- **Fix.** If links are followed, the file's own file system decides.
- **Cost.** None.
- **Test.** `TestVersionOfALinkedFileOnAShareIsEqualInEveryProcess`.
