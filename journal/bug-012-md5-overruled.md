# Bug 12: five equal wrong reads overruled a source's MD5 ETag

- **Found by** a model testing the product, with a proxy that damaged every read of one object.
- **Symptom.** The wrong bytes were delivered, and the job was `done`.
- **Cause.** On a compatible server, a repeated mismatch was taken as proof that the ETag is opaque, whatever other objects had shown.
- **Fix.** The object fails by name, unless other objects contradict their ETags too and none matches. If nothing is known yet, the reader samples up to eight small objects.
- **Rejected.** Failing only after an earlier match: the outcome would depend on the order of the reads, and a single object would pass.
- **Failed first.** Sampled objects with a CRC gave no evidence, so intact objects failed. Their MD5 is now compared too (`TestObjectsWithACRCShowOpaqueETagsToo`).
- **Cost.** Up to two listings and eight reads after the first mismatch. On a server with opaque ETags of 32 hexadecimal digits, a source with only one object below 256 MiB fails,
  so `TestEditOfTheSameSizeIsCopiedWithoutAUsableETag` now has two.
- **Test.** `TestMD5MismatchFailsUnlessOtherObjectsShowOpaqueETags`.
- **Second reader** (a model). `TestEditOfTheSameSizeIsCopiedWithoutAUsableETag` has a second object now and keeps its assertions, so it is as strict. Its former input, one object that contradicts an MD5-shaped ETag, must fail, which `TestMD5MismatchFailsUnlessOtherObjectsShowOpaqueETags` asserts.
