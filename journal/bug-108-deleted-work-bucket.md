# A deleted work bucket was never created again

- **Found by.** A model testing the product.
- **Symptom.** Every command failed with status 404 until `work_stores` was edited, which no message said.
- **Cause.** A recorded URL was never checked.
- **Fix.** `init` creates each recorded bucket of hopcopy's own that cannot be read, and the error of the other commands names that step.
- **Rejected.** Recreating it in `cp` would reset the month's spend without anyone noticing.
- **Cost.** none
- **Test.** `TestInitRecreatesADeletedWorkBucket` in `test/cloud`.
