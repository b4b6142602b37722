# No job repaired a copy with a bad block

- **Found by:** A model testing the product.
- **Symptom:** `verify` reported the file as `unreadable`. Each later job was `done`, and sent nothing.
- **Cause:** Only altered content invalidated a receipt, so the unchanged version still matched.
- **Fix:** A system error other than a denial invalidates it too. The next job fails to hash the copy, and sends it.
- **Rejected:** Invalidating every unreadable object: a reader without permission, or an archived object, would cause a new
  transfer.
- **Cost:** The next job retries the read for about 30 s first.
- **Test:** `TestVerifyInvalidatesTheReceiptOfABadBlockButNotOfADenial`.
