# Bug 328: a listing resumed inside a dangling link

- **Found by** a model testing the product.
- **Symptom.** With `--copy-links`, a link's target went missing while the listing was below it. The job was `done`, and `--delete` removed 21,809 of 30,000 copies.
- **Cause.** A dangling link has no final `/`, so its name preceded the key after which the listing resumed, and was dropped without a lookup.
- **Fix.** The walker returns a transient error if a name above that key cannot be looked up. A listing that starts at such a checkpoint asks for a new pass, as in
  [bug 327](bug-327-resumed-in-missing-mount.md), which fails the link by name.
- **Cost.** That listing starts again.
- **Test.** `TestListingDoesNotResumeInADanglingLink`, `TestListingThatResumesInAMissingMountOrADanglingLinkAsksForANewPass`.
