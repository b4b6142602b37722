# A short outage of the work bucket turned a done rented job into a lost one

- **Found by.** A model testing the product.
- **Symptom.** `cp` reported `done`. Afterwards the job was `paused` with its whole mark spent, and the next `cp` was refused for its cap.
- **Cause.** The coordinator stopped once no job was active, without its last spend mark, and clients read an active mark as a lost job.
- **Fix.** After its last term, the coordinator writes the mark of each job whose state differs from its mark's, and retries that and the saved state
  during an outage while the rental lasts. A restore prefers newer records of a stopped job to an active mark.
- **Rejected.** Waiting for the machine's own write: a stopped job retries only as often as it has prepaid.
- **Cost.** One more reading of the marks at each stop.
- **Test.** `TestJobStaysDoneIfItsLastMarkFailsUntilTheCoordinatorStops` in `test/cloud`.
