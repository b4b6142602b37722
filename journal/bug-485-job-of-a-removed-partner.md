# Bug 485: a restarted watch leaves the job of a corrected destination running

- **Found by** a model's test of the product.
- **Symptom.** A job for only that partner ran to its end, without a line in the log.
- **Cause.** The watch adopted only jobs that had one of its destinations.
- **Fix.** At its start it cancels each job of its source whose whole list shares a partner or a destination with its own. It warns of the others, which may be another watch's. See [the rule](recipient-records.md).
- **Cost.** None.
- **Test.** `TestRestartCancelsTheJobOfACorrectedOrRemovedDestination`.
