# A job that stopped during an outage of the work store ran again after a later loss of state

- **Found by** a model testing the product.
- **Symptom.** A job paused while its bucket work store denied writes. Long after the outage the coordinators lost their state, and the job ran again.
  So did a job whose state was lost just after it was reported as done or refused.
- **Cause.** A stopped job paid for the retry of a mark only to record a command. The status of a stop did not wait for its mark.
- **Fix.** A stopped job retries each mark, with a backoff if marks are billed. The status of a stop waits up to 5 s for the mark.
- **Cost.** The retries are billed within the cap, so a stopped job's spend can rise: under 30 marks in the first ten minutes, and two more for each
  doubling of the outage.
- **Given up, with a proof.** If the state is lost before a retry succeeds, the job continues from its last mark, within its cap
  (`TestKnownBug205JobRunsAgainIfStateIsLostBeforeTheWorkStoreReturns`). Compare a job that stops during the outage with one whose coordinators and gateways are lost
  just before it would. If no store accepts a write, both leave the same mark and nothing else, so a new leader must treat them alike. The manual promises that the second
  continues unattended. Withholding the first one's stop instead would break the promise that a job pauses if its work store is not writable.
- **Tests.** `TestStopDuringAnOutageOfABilledWorkStoreIsMarkedAfterIt`, `TestReportedEndSurvivesAnImmediateStateLoss`.
- **Superseded** by [a stop is shown only once it is recorded](recorded-stops.md).
