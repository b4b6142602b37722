# An update replaced a linked configuration file with a copy

- **Found by** a model testing the product.
- **Symptom.** After `init`, or a `cp` from a new source region, a budget that was set in the link's target had no effect.
- **Cause.** The new file was renamed over the link.
- **Fix.** It is renamed over the link's target.
- **Cost.** The update fails if the target is missing, or its directory is not writable.
- **Test.** `TestUpdateKeepsALinkedFileLinked`.
