# Bug 392: a key that failed at two destinations had only one destination's cause

- **Found by** a model testing the product.
- **Symptom.** One key failed at two destinations for different reasons. Both rows had one cause, and `job report --destination` told the other partner that the object had failed elsewhere.
  With `--existing fail`, both rows named only the first destination.
- **Cause.** A failed entry has one text, and each failure replaced it.
- **Fix.** The text joins the causes, each of which names its destination, and a report for one destination removes those of the others. A conflict names all of its destinations.
- **Rejected.** A cause for each destination in the segment format, which would change every reader for a message.
- **Cost.** The text holds 1,024 bytes. A destination whose cause does not fit is told that the recorded cause concerns another one.
- **Tests.** `TestEachDestinationReportsItsOwnCauseOfAFailedKey`, `TestConflictAtSeveralDestinationsNamesEach`.
