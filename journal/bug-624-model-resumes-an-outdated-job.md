# Bug 624: the model kept resuming a job that a withdrawal had outdated

- **Found by** the model test, with concurrent seed 366: "the job keeps pausing".
- **Cause.** The seed passes on `6294ea30`. Since `ad7d5e8e`, a paused job cannot be resumed after a withdrawal unless its rules provably exclude the withdrawn keys. The job's root was `G/run3/`, and the rule `/run2/` at `G/` is anchored, so it is not comparable. The refusal is intended, and says to cancel. The model ignored it and resumed eight times.
- **Fix.** `836b8f50` makes the model cancel such a job. The product is unchanged.
- **Cost of the rule.** This job could not have sent a withdrawn key, and must still be submitted again with the withdrawal's root and rules.
- **Test.** `paused-job-precedes-a-withdrawal.history`, which fails on `22ea492b`.
