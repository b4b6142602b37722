# Bug 394: a copied object failed if the job listed while its destination was down

- **Found by:** a model testing the product.
- **Symptom:** An object that both destinations had verified left the source. The job listed again while one was down, and later failed the
  object as never copied.
- **Cause:** An unlisted destination shows no receipts, so the key failed there. The next pass repeated that failure without regard to the receipt.
- **Fix:** A repeated failure omits the destinations that have a receipt of the listed version.
- **Cost:** None. Until that destination returns, the key counts as failed, so the others get no early marker.
- **Test:** `TestKeyThatLeftTheSourceStopsFailingOnceItsReceiptIsListed`.
