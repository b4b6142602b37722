# Bug 339: a coordinator was charged again after another machine's rental

- **Found by** a model testing the product.
- **Symptom.** After a detached job, and a job from a second machine, the first machine's next job paid for the first coordinator too.
- **Cause.** `rented-v1/paid` held only the last paid coordinator's name, so the first machine took its own for unpaid.
- **Fix.** The file holds the last 4,096 names. A file with one name is still valid.
- **Cost.** One read for each rental.
- **Test.** `TestPaidCoordinatorIsNotChargedAgainAfterALaterOne`.
