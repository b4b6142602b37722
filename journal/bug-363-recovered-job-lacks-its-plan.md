# After a loss of state, a job waited out an outage for only a minute

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** A job that was rebuilt from its mark had no admitted plan, so it paused after the shortest wait instead of its planned duration.
- **Cause.** A mark omitted that plan.
- **Fix.** A mark holds it. The VM types are left out: a rebuilt job rents the default ones, for which a lost job's required cost is stated.
- **Cost.** Each mark grows by the plan's routes.
- **Test.** `TestRecoveredJobKeepsThePlannedDurationThatBoundsAnOutage`.
