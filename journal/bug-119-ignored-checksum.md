# Bug 119: a server that ignored the CRC showed a damaged write (partly fixed)

- **Found by** a model that audited the product; the manual listed it as a limit.
- **Symptom.** A wrong object was visible until the next request replaced it.
- **Cause.** Older S3-compatible servers ignore `x-amz-checksum-crc32c`, so only the returned ETag revealed the damage.
- **Fix.** Once a server has answered a write without the CRC, which the first metadata write shows, each object also carries `Content-MD5`. The access check sends such a server a write with wrong checksums, and refuses it if that is stored. Without an access check, [a gateway does so](bug-218-untested-server.md).
- **Given up.** An uncommitted Azure block that another writer replaces under the same ID and size. Put Block List names a block only by its ID, Get Block List returns only IDs and sizes, and an uncommitted block cannot be read, so no request can tell before the blob is visible. The ID has 60 random bits, so only a writer that lists the blocks and reuses an ID can cause it.
- **Tried and not kept.** A read-back of each committed blob, which deleted it on a mismatch. It detected the replaced block, but only after the wrong blob had been visible and the previous version was gone.
  It also downloads every large object again, through the one gateway that completes it. A job of 100 MB to the Cold tier then paused at its stated cap, on the retrieval fee. Neither quotes nor deadlines model that traffic.
- **Cost.** A second MD5 of each whole object, on such servers only. One more write is charged for the access check of each bucket.
- **Tests.** `TestServerThatIgnoresTheCRCNeverShowsADamagedWrite`, `TestServerThatIgnoresAllChecksumsIsRefused`, `TestAzureBlockThatIsForgedUnderItsIDIsPublished`.
