# Bug 318: a repeated failure at one destination withholds the sentinel at another

- **Found by** a model testing the product.
- **Symptom.** Destination 1 denied the deletion of `a/DONE`, so a new object failed there and reached destination 2. After the next addition, destination 2 had every object, but no `a/DONE` in any rerun.
- **Cause.** `computeUnaffectedMask` counts a destination at which a failed entry is unchanged as affected.

## Fixed

- **Fix.** A failure affects only the destinations at which the entry failed, is deferred, or has a copy that the task did not confirm. If the source object has changed, it still affects those that hold the listed version.
- **Cost.** None.
- **Test.** `TestRepeatedFailureAtOneDestinationDoesNotAffectAnotherThatHasTheObject`.
