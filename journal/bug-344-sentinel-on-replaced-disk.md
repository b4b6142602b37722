# Bug 344: a sentinel was published on a replaced disk without its directory

- **Found by** a model testing the product.
- **Symptom.** A destination was emptied or replaced, and its gateway died, with 26 of 60 files verified. The new gateway published the sentinel over the other 34.
- **Cause.** It claimed the destination again in the same pass, and only the check before the marker found the loss.
- **Fix.** After such a claim, which [bug 349](bug-349-replaced-disk.md) describes, the destination refuses each sentinel of the pass. The next listing repairs its directory and publishes it.
- **Cost.** After a loss, the sentinels of that pass are sent twice.
- **Test.** `TestSentinelWaitsForTheNextPassAfterTheDestinationWasReplaced`.
