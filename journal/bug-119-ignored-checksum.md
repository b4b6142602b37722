# Bug 119: a server that ignored the CRC showed a damaged write (partly fixed)

- **Found by** a model that audited the product; the manual listed it as a limit.
- **Symptom.** A wrong object was visible until the next request replaced it.
- **Cause.** Older S3-compatible servers ignore `x-amz-checksum-crc32c`, so only the returned ETag revealed the damage.
- **Fix.** Once a server has answered a write without the CRC, which the first metadata write shows, each object also carries `Content-MD5`. Still open: a server that ignores both, and an uncommitted Azure block that another writer replaces under the same ID, for which Put Block List has no condition.
- **Cost.** A second MD5 of each whole object, on such servers only.
- **Tests.** `TestServerThatIgnoresTheCRCNeverShowsADamagedWrite`.
