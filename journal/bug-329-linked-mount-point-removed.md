# Bug 329: a removed mount point below a followed link was omitted

- **Found by** a model testing the product.
- **Symptom.** With `--copy-links`, a disk below a linked directory was unmounted for 4 s, and its mount point removed. The job was `done`, and `--delete` removed all 50 copies.
- **Cause.** The store expected mount points only in the directories below its root, by key prefix.
- **Fix.** A store that follows links looks them up by the directory's resolved path. Every store also expects the ancestors of a mount point, which may be removed with it.
- **Cost.** None.
- **Test.** `TestListingFailsWhileALinkedMountPointOrItsParentIsRemoved`.
