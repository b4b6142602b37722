# After a loss of state, a job that was paused before its admission showed no objects

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** `objects_total` fell to 0.
- **Cause.** Only an admitted job kept the counts of its mark.
- **Fix.** Every stopped job does. After its resume it is still admitted on a new listing.
- **Cost.** None.
- **Test.** `TestJobThatWasPausedBeforeItsAdmissionKeepsItsCountsAfterAStateLoss`.
