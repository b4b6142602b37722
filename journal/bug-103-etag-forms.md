# Bug 103: unchanged objects failed as changed

- **Found by** a model testing the product.
- **Symptom.** Behind a proxy that marks ETags as weak, and on a server that rejects a quoted `If-Match`, keys failed as changed.
- **Cause.** The mark was compared as part of the ETag, and every failed condition was blamed on a change.
- **Fix.** The mark is ignored; the length and checksum are still compared. If the key keeps its version through all attempts, the failure names the server's handling of the condition.
- **Cost.** None. A server that rejects quoted ETags still cannot have objects replaced.
- **Tests.** `TestWeakETagIsNoChange`, `TestRejectedConditionIsNotReportedAsAChange`.
