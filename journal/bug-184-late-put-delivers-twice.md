# Bug 184: a delayed PUT delivered a consumed object again (fixed, except for empty Azure blobs and directory markers)

- **Found by** a model testing the product.
- **Symptom.** With `--deliver-once`, the first of two PUTs arrived after the partner had taken the object.
- **Cause.** The condition that the key is absent held again.
- **Fix.** Such a job publishes each whole object as an upload of one part, which completes at most once. The quote counts its requests. Reads check the composite CRC32C of such an S3 object, which has no MD5.
- **Remains.** Azure rejects an empty block, so an empty blob has nothing that its first write could consume. Not every server accepts an upload of a directory marker. A sentinel whose upload form has an unanswered deletion is a plain write too; a sentinel may appear again anyway.
- **Cost.** With `--deliver-once`, up to 8 writes and 5 reads for each small object instead of one write, and no MD5 at the provider.
- **Tests.** `TestRepeatedWritesDoNotRestoreAConsumedObject`, `TestSinglePartUploadsStayWithinTheirEstimate`, `TestKnownBug184EmptyAzureBlobReturnsAfterItsConsumption`. The script now uses versitygw, because `--publish-last` is refused on MinIO.

## Second reader

Another model checked the replaced reproduction script. Only the server differs. It shows the second delivery on `36b45491`, and passes
with the fix. Its control passes on `36b45491`.
