# Bug 364: a link led to a directory that a missing mount had hidden

- **Found by** a model testing the product.
- **Symptom.** With `--copy-links`, a link led to a subdirectory of a share, and an empty one of that name lay under the mount point. After a 4 s unmount the job was `done`, and had deleted all 50 copies.
- **Cause.** The store checked a linked directory only if it was a mount point itself.
- **Fix.** It checks the innermost mount point at or above the directory.
- **Cost.** With `--copy-links`, two `statx` for each directory that is not on `/`.
- **Test.** `TestListingFailsWhileALinkLeadsToADirectoryThatAMissingMountHides`.
