# A VM that was refused late was charged for its whole lease

- **Found by.** A model testing the product.
- **Symptom.** A refusal that arrived after a pause, or after the boot timeout, cost up to six hours of a VM that never existed.
- **Cause.** `ApplyStartResult` canceled the account only while the gateway was booting. A released one was charged as an unconfirmed start.
- **Fix.** A refusal cancels the account of every unconfirmed start. No stop can have been sent, because a stop waits for the start's result.
- **Cost.** none
- **Test.** `TestRefusalAfterAPauseIsNotCharged` in `test/cloud`.
