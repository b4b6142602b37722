# Bug 535: `verify` advised restoring a withdrawn file from a backup

- **Found by** a model's test of the product.
- **Symptom.** A withdrawal had kept an edited copy. `verify` said that the source no longer had it, and to restore it.
- **Cause.** A withdrawal retires a receipt as `StateRemovedAtSource` with `FlagExcluded`, and the report of an altered copy ignored the flag.
- **Fix.** The advice has moved from the summary to each object's cause, and for a withdrawn one it is to delete the copy. The status stays `altered`, so programs that read it keep working.
- **Cost.** None.
- **Test.** `TestVerifyAdvisesDeletingAnAlteredCopyThatWasWithdrawn`.
