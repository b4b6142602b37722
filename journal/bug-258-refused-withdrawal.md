# One sentinel that the store refused to delete paused every job

- **Found by:** A model testing the product.
- **Symptom:** A partner held a lease on a sentinel whose directory changed. The job paused, and delivered no other
  directory.
- **Cause:** The refusal was the error of the withdrawal's task, which precedes all other segments.
- **Fix:** The withdrawal stores its refused sentinels in a file of the pass, so they need no receipt. For that pass, the
  destination fails each key below them by name and deletes none, so the sentinels stay true.
- **Cost:** With `--publish-last`, each destination gateway lists those files once per pass.
- **Test:** `TestSentinelThatCannotBeWithdrawnFailsOnlyTheChangesOfItsDirectory`,
  `TestRefusedSentinelWithoutAReceiptInForceFailsOnlyTheChangesOfItsDirectory`.

## The root's sentinel

It first stopped the whole job, because every key would have been sent and then rejected. The model test showed that this also stopped the
job's other destinations. Each source gateway now asks a destination for its locked directories before its first write of a pass, and fails
those keys unsent, so the root is a directory like any other.

- **Cost:** With `--publish-last`, one call by each source gateway to each destination in a pass. Beyond 1 MiB of prefixes, the keys are still sent before they fail.
- **Test:** `TestSentinelThatStaysInTheRootFailsTheChangesOfOnlyItsDestinationBeforeTheyAreSent`.
