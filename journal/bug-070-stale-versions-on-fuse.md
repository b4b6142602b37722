# Bug 70: every receipt on a FUSE destination had a stale version

- **Found by** a model testing the product.
- **Symptom.** On bindfs, reruns read everything, `--delete` kept everything, and `verify --sizes-only` called intact files `altered`.
- **Cause.** The unlink of the staging name changes the ctime, but the kernel returned the attributes that it had cached at the link. A multipart file was also still
  open, so its last unlink happened after the version was read.
- **Fix.** A status with more than one link is read again from the server. A completion closes its files first, and waits up to a second for their last unlink.
- **Cost.** One more status request for each file on such a mount.
- **Test.** `TestPublishedVersionOnAShareThatCachesAttributesIsFinal`. Only the bug's script, on bindfs, covers the deferred unlink.
