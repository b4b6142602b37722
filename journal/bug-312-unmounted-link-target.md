# Bug 312: with `--copy-links`, an unmounted link target was listed as empty

- **Found by** a model testing the product.
- **Symptom.** A link in the source led to a share that was unmounted for 4 s during the listing. The job was `done`, and `--delete` removed all 50 copies.
- **Cause.** The fix of [bug 295](bug-295-remounted-source.md) knew only the mount points below the root, and those that the gateway had already opened.
- **Fix.** A store that follows links keeps all mount points of the machine from its start. The read of a directory that resolves to one fails with a transient error while it is not mounted.
- **Cost.** With `--copy-links`, one path resolution for each directory.
- **Test.** `TestListingFailsWhileALinkedMountIsMissing`.

## Fixed: a mount that is missing when the gateway starts

The records of [bug 295](bug-295-remounted-source.md) now include the mounts behind followed links, by absolute path, so that removing a link still deletes its copies.
`TestDeletionKeepsTheCopiesOfAMissingLinkedMount` shows it.
