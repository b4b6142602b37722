# A queued job reserved a free relay VM from the job that it waited for

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** With one VM per region, two jobs had the same destination region and caps that fit only the same relay. The earlier one was preempted, and the later one got the destination's VM. Both stalled until the later one paused after `--retry-for`.
- **Cause.** The queued job's targets still included the relay, so `sharing.Share.countReservedVMs` reserved the free VM for it. `findBlockedJob` detected no cycle, because the queued job had no gateway. It was a remaining case of bugs 80 and 272.
- **Fix.** A job without gateways reserves nothing in another job's relay regions while other jobs' endpoints, or an account-wide quota, keep it from starting. That includes its own endpoint regions.
- **Considered.** Dropping the reservations of every job without gateways. A job that waits only for a relay would then never get its share.
- **Cost.** Once its endpoints are free, such a job may wait a few seconds for another job to drain a relay.
- **Test.** `TestQueuedJobReservesNoRelayOfTheJobThatItWaitsFor`.
