# Bug 205, the remainder: a stop at an exhausted cap was shown without its record

- **Found by** a model's review of the journal. The manual excused it. Reproduced in the simulator: the retries of an outage use up the cap, the job shows `paused` or `canceled`,
  and its durable record still says that it runs, with nearly all of the cap unspent.
- **Cause.** Retries could use the last of the cap, and a job that could pay for no record showed its stop anyway.
- **Fix.** An active job's retries, and the step of an admitted job's record, leave the money for 16 records. A stop's retries double their interval once they reach that money.
  A stop without a record is shown only if the durable one implies it: it has that outcome, or leaves no money for a VM. Otherwise the job has `is_stop_overdue`,
  and `job resume --max-cost` pays for the record, also of a job that has ended. See [the rule](metered-spend.md).
- **Wrong guess.** That a reserve alone would do. No finite amount covers an outage of any length, or a client that repeats its command.
- **Cost.** After such an outage, a stop can wait for a higher cap.
- **Tests.** `TestRetriesDuringAnOutageLeaveTheMoneyThatRecordsTheStop`, `TestStopAtAnExhaustedCapSurvivesALossOfState`.
