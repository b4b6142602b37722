# Bug 102: a destination that was emptied during the finish paused the job

- **Found by** a model testing the product.
- **Symptom.** The job paused with "writer is fenced", although no gateway was lost.
- **Cause.** The finisher's writer reports a fence if its own files are deleted, and the finisher passed that on as a store failure.
- **Fix.** If the owner record is gone too, the task reports lost state, and another pass repairs the destination.
- **Cost.** None.
- **Test.** `TestDestinationThatIsEmptiedWhileItFinishesNeedsRepair`.
