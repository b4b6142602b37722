# Bug 76: a UTF-8 `Content-Disposition` became an invalid header

- **Found by** a model testing the product.
- **Symptom.** The copy had `=?UTF-8?q?...?=`, without a type or a file name.
- **Cause.** RFC 2047 was applied to the whole value, as for user metadata.
- **Fix.** An S3-compatible server gets the bytes. Amazon S3, which rejects their signature, and Azure get the `filename*=` form of RFC 6266. Comparisons treat both forms as equal.
- **Cost.** None.
- **Tests.** `TestCopyHasTheFileNameAndCacheControlOfItsSource`.
- **Second reader** (a model). The test passed if an S3-compatible server got the `filename*=` form, and now requires the bytes. It fails without either half of the fix.
