# Bug 499: Cloud Storage could cache hopcopy's own files

- **Found by** a model reading the provider's documentation, and reproduced with a proxy that caches as documented.
- **Symptom.** With `object_acl = publicRead`, the second job read the first one's deleted `owner.json`, and repeated its claim for the cache's hour. A fenced writer could read that it was open.
- **Cause.** Files below `.hopcopy/` had no `Cache-Control`, and were downloaded without a generation.
- **Fix.** They are written with `no-store`. A download without a version whose response is `public`, as for a file of an earlier release, is repeated for the generation that a lookup returns. See [the rule](unresolved-changes.md).
- **Cost.** Two more reads for each read of such an old file. A marker in a public bucket is no longer cached.
- **Tests.** `TestOnlyMetadataFilesOnCloudStorageForbidCaching`, `TestCachedMetadataFileOnCloudStorageIsReadByGeneration`. Neither has run against the real service.
