# Bug 103: unchanged objects failed as changed

- **Found by** a model testing the product.
- **Symptom.** Behind a proxy that marks ETags as weak, and on a server that rejects a quoted `If-Match`, keys failed as changed.
- **Cause.** The mark was compared as part of the ETag, and every failed condition was blamed on a change.
- **Fix.** The mark is ignored; the length and checksum are still compared. If the key keeps its version through all attempts, the failure names the server's handling of the condition.
- **Cost.** None. A server that rejects quoted ETags still cannot have objects replaced.
- **Tests.** `TestWeakETagIsNoChange`, `TestRejectedConditionIsNotReportedAsAChange`.

## Two ETags of one directory marker

MinIO gives an encrypted directory marker one ETag in `PUT`, `GET` and listings, and another in `HEAD` and preconditions, with SSE-S3 and with SSE-KMS. An empty file is not affected.
Every later job and `verify` failed that key. Neither ETag works alone: a read with the first gets 412, and the response to the second has the first.
A marker has no content, so on a compatible server it is now read without `If-Match`, and any empty object is accepted. Writes and deletions keep their preconditions.
The test is `TestDirectoryMarkerIsReadOnAServerThatGivesItTwoETags`.
