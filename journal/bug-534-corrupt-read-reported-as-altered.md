# Bug 534: one damaged read made `verify` call an intact copy `altered`

- **Found by** a model's test of the product, with a proxy that flips one bit of one ranged read.
- **Symptom.** `verify` exited with 1. A job with `--checksums` failed a correct source object in the same way.
- **Cause.** A provider's checksum covers only a whole object, so nothing checked the ranges that the hashers read.
- **Fix.** Both read an object once more before they report a checksum mismatch. One read with the expected checksum proves the content. Combining the ranges' CRCs would help only where the provider has one.
- **Cost.** An object with the expected size and other content is read twice.
- **Tests.** `TestVerifyAcceptsAnObjectAfterOneCorruptRead`, `TestOneCorruptReadDoesNotFailAListedChecksum`.
