# A copy-back overwrote an original that was restored to its first content

- **Found by:** A model testing the product.
- **Symptom:** An edit was copied back, the owner restored the earlier content, and the same command replaced it again.
- **Cause:** The original was compared with the copy's receipt of the first forward job, although a newer job had copied other
  content back.
- **Fix:** The history of a key has the checksum and time of the destination's receipt. If that is of other content and not older,
  the source's receipt no longer permits a replacement.
- **Cost:** The order of two receipts depends on the clocks of two gateways, in whole seconds.
- **Test:** `TestCopyingBackKeepsAnOriginalThatWasRestoredToItsFirstContent`.
