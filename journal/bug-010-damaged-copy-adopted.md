# Bug 10: a copy that failed its provider's checksum was never repaired

- **Found by** a model testing the product, which changed two bytes on the server's disk.
- **Symptom.** `verify` said `unreadable`, and every later job `unchanged`. Without its receipt, the copy was `adopted`.
- **Cause.** The mismatch was a plain object error. `verify` kept the receipt, and the inspection took every unreadable object for an archived one and trusted its `hopcopysource`.
- **Fix.** The mismatch is `store.ErrDamaged`. `verify` reports it as `altered` and invalidates the receipt. Only an archived object is recognized by its metadata.
  A fence no longer uploads damaged bytes again under a new, valid checksum.
- **Cost.** A copy without a receipt that the job may not read is sent again.
- **Test.** `TestCopyThatFailsItsProviderChecksumIsSentAgain`.
- **Second reader** (a model). The test fails on 36b45491. `TestFenceDoesNotRewriteDamagedBytesUnderANewChecksum` covers the fence, and fails without its check. An object that hopcopy had uploaded in one part had no checksum that the fence could check, so its composite CRC32C is now used.
