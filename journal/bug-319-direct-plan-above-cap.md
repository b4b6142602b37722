# A job that lost its cheap relay took a direct plan above its cap, and paused

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** The cap was a little below the cost of the direct route, and another job took the relay. The job sent on the direct route, at times alternating with a wait, and paused near its end. With a lower cap it waited for the relay and finished. The bill stayed within the cap.
- **Cause.** `findTargetAwaitingRelay` did not wait if the optimistic request, which counts chunks in flight as paid, fitted without the relay. `solveFleet` then took the cheapest direct plan. It was a remaining case of bugs 80 and 296.
- **Fix.** The job also waits if the expected request fits only with the relay. That request omits the job's reserve, so a job that can finish directly does not wait.
- **Cost.** Up to two more solves when no plan fits. A job whose expected cost is too pessimistic may wait for a relay that it could have done without.
- **Test.** `TestJobWaitsForItsRelayInsteadOfTakingADirectPlanAboveItsCap`.
