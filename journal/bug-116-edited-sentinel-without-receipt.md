# `--existing skip` deleted a sentinel that was edited after the listing

- **Found by:** A model testing the product.
- **Symptom:** The listing found a sentinel without a receipt equal to its source. The withdrawal then deleted whatever was there.
- **Cause:** The withdrawal did not know what the listing had compared.
- **Fix:** Its entry has the size, kind and checksum, and the destination compares the content before it deletes that version.
- **Cost:** One read of the sentinel. A withdrawal that an earlier release listed keeps such a sentinel.
- **Test:** `TestKeptSentinelWithoutAReceiptIsWithdrawnOnlyWithItsComparedContent`.
