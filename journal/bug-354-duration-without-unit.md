# A duration without a unit was read as nanoseconds

- **Found by** a model testing the product.
- **Symptom.** With `coordinator_lifetime = 12`, `cp` rented a VM "for up to 0s" and timed out.
- **Cause.** The INI library falls back to an integer.
- **Fix.** Each duration of a section must parse as one.
- **Cost.** None.
- **Test.** `TestDurationWithoutAUnitIsRejected`.
