# Bug 120: `--delete` removed the copy of a key that a listing omitted (partly fixed)

- **Found by** a model that audited the product.
- **Symptom.** A well-formed listing lacked a key, so its copy was deleted and the job was `done`.
- **Cause.** The listing alone was the proof of absence.
- **Fix.** Before it deletes the copies of a key, the source gateway looks the key up in its bucket, and the job lists again if it exists. Still open: a new or changed key that a listing omits is not copied until a later job lists it, because no request names an unknown key.
- **Cost.** One read at the source for each deleted key, and a listing under an S3 grant for a prefix. The quote counts both.
- **Tests.** `TestKeyThatOneListingOmitsIsNotDeleted`.
- **Lost tokens.** A full Cloud Storage or Azure page without a token is requested again (`TestFullPageThatLostItsTokenIsRequestedAgain`), at one more request if a range ends exactly with a page.
- **Short pages.** After the last page of a Cloud Storage or Azure source, one more listing starts after its last key, and the listing continues if that has keys (`TestListingContinuesAfterShortPagesThatLostTheirTokens`). It costs one request for each key range that reaches the end.
- **Given up.** A server that consistently omits a key answers every request that does not name it as a bucket without the key does, so no client can tell. An empty first page of a range that lost its token is such a case. `TestWellFormedListingIsTrustedToBeComplete` shows it.
