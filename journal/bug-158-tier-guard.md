# A job at the end of a month lost a discount that its quote included

- **Found by** a model testing the product.
- **Symptom.** A 25 s job that started 40 s before a reset of the volume tiers was admitted, and then paused under a cap 25% above its quote.
- **Cause.** The ledger ends each billing period 30 s early, and the quote at the reset itself. The quote also kept the old period's volume for a transfer that began after the reset.
- **Fix.** The quote divides the transfer by the ledger's periods, counted from the time of the quote.
- **Cost.** A slightly higher quote at a reset. A tier that is first reached within a minute of a reset is still quoted that much too early.
- **Test.** `TestTransferWithinTheGuardTimeOfAResetHasNoDiscount`.
- **Checked** by a second model. That test passed with the quote's old division restored. `TestQuoteRestartsTheTiersAtTheGuardTimeOfAReset` fails with it.
