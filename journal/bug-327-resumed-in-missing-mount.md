# Bug 327: a listing resumed inside a missing mount

- **Found by** a model testing the product.
- **Symptom.** A share below the source was unmounted while the listing was inside it, and the source gateway was replaced. The job was `done`, and `--delete` removed 31,809 of 40,000 copies.
- **Cause.** An empty mount point fails by its key, which precedes the checkpoint. The resumed listing emitted nothing for it.
- **Fix.** If the checkpoint is below the empty mount point of a recorded mount, the listing asks for a new pass, which fails the directory by name. The rule of
  [bug 295](bug-295-remounted-source.md) keeps the copies in any case.
- **Cost.** That listing starts again. Each listing that resumes in a subdirectory lists the records of the mounts.
- **Test.** `TestListingThatResumesInAMissingMountOrADanglingLinkAsksForANewPass`.
