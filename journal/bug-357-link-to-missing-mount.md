# Bug 357: a link to a missing mount inside the source lost its copies

- **Found by** a model testing the product.
- **Symptom.** With `--copy-links`, a link led to a mount below the source that was missing. `--delete` removed all 50 copies below the link.
- **Cause.** The listing looked up the records of mounts by key, and did not record a mount whose own prefix was excluded.
- **Fix.** That of [bug 295](bug-295-remounted-source.md), which records and looks up the resolved path of each key.
- **Cost.** That of bug 295.
- **Test.** `TestDeletionKeepsTheCopiesOfALinkToAMissingMountThatIsExcluded`.
