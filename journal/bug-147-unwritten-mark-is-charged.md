# A restart charged a stopped job for a spend mark that was never written

- **Found by** a model testing the product.
- **Symptom.** A job paused without a VM while a billed work store denied writes. The next restart raised its spend from $0 to the amount of that mark.
- **Cause.** A restart withholds up to the stored amount of the last mark issued. A stopped job pays for no further mark after a failure, so that amount was never lowered.
- **Fix.** The amount and the ledger's limit fall whenever a lower mark is due, even if it is not written.
- **Considered.** Withholding nothing if the work store has no mark. A wiped work store looks the same.
- **Cost.** None. The restart still settles the failed requests, which were billed.
- **Test.** `TestRestartDoesNotChargeAMarkThatWasNeverWritten`.
- **Checked** by a second model. The replacement of `core-unwritten-mark-is-charged.py` takes the lowest accepted cap, and keeps both limits. It shows the bug on 36b45491, and passes now.
