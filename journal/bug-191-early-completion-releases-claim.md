# Bug 191: a running job released a destination that had completed early

- **Found by** a model testing the product.
- **Symptom.** While one destination was cut off, another cluster's job was admitted to the completed one. The first job later listed again and replaced its copies. Both were `done`.
- **Cause.** Every completion deleted the owner record.
- **Fix.** An early completion keeps the record. The job's last check deletes it, and so does the cleanup, which now includes those destinations.
- **Cost.** A job that is canceled or fails after an early completion rents a VM there for its cleanup, which the reserve already covers.
- **Test.** `TestDestinationThatCompletesEarlyIsOwnedUntilItsJobEnds`.
