# Bug 504: a tab in one object's metadata paused the job as "access denied"

- **Found by** a model testing the product.
- **Symptom.** MinIO answered the write of a value such as `@RG<TAB>ID:1` with `SignatureDoesNotMatch`, in every run.
- **Cause.** Package `mime` does not encode a tab. The SDK signs it as it is, and MinIO as a space. The error then counted as a revoked credential.
- **Fix.** No header has whitespace other than spaces: user metadata is encoded, and a tab in a standard header becomes a space. A `Content-Disposition` with
  other Unicode whitespace had the same fault. For the rest of the kind, a key whose signature is rejected twice fails by name if a probe with the same credential succeeds.
- **Cost.** A revoked credential pauses a job one probe later. The stored hash of user metadata is unchanged. That of a standard header with a tab differs from the one in an earlier receipt,
  so such a copy counts as edited if its version also changes.
- **Tests.** `TestHeaderValueHasNoTab`, `TestHashOfUserMetadataIsOfItsLiteralTab`, `TestWhitespaceInAttributesKeepsTheSignatureValid`, `TestRejectedSignatureIsAKeyFaultOnlyIfItsOperationWorksForOthers`.
