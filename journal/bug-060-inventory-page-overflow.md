# Bug 60: an inventory page exceeded the limit of a reply

- **Found by** a model testing the product.
- **Symptom.** After a partner had taken 350,000 objects with hash-like keys, every job paused with "reply has 17753448 bytes".
- **Cause.** A page ended by key count only, but holds the full key of each receipt without an object.
- **Fix.** A page also ends once its missing keys, ceded prefixes and directory modes reach 8 MiB.
- **Cost.** One more round trip for each 8 MiB of such keys.
- **Test.** `TestInventoryPagesOfLongMissingKeysFitInAReply`.
