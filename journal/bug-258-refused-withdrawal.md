# One sentinel that the store refused to delete paused every job

- **Found by:** A model testing the product.
- **Symptom:** A partner held a lease on a sentinel whose directory changed. The job paused, and delivered no other
  directory.
- **Cause:** The refusal was the error of the withdrawal's task, which precedes all other segments.
- **Fix:** The withdrawal stores its refused sentinels in a file of the pass, so they need no receipt. For that pass, the
  destination fails each key below them by name and deletes none, so the sentinels stay true.
- **Cost:** With `--publish-last`, each destination gateway lists those files once per pass. The keys below the sentinel are
  sent before they fail.
- **Test:** `TestSentinelThatCannotBeWithdrawnFailsOnlyTheChangesOfItsDirectory`,
  `TestRefusedSentinelWithoutAReceiptInForceFailsOnlyTheChangesOfItsDirectory`.

## Given up: the root's sentinel

No job can deliver anything to that destination. Every key is below the root, so any write or deletion would make the visible
sentinel false. The job can only stop, and a pause before any payload keeps it resumable once the store allows the deletion.
`TestKnownBug258RefusedSentinelOfTheRootPausesTheJob` shows it.
