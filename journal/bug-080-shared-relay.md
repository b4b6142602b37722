# A job whose cheap relay was taken spent its cap on a more expensive route

- **Found by** a model testing the product.
- **Symptom.** A job with its stated cap lost its relay to another job, adopted a direct plan of twice that cap, and paused with under a fifth delivered.
- **Cause.** If no plan within the shared limits fitted, the fleet solve took the cheapest one anyway. It waited only for failed links.
- **Fix.** If the cap fits only with a relay that has no VM for the job, the target is that relay's plan without the relay. The job keeps one VM in each other region,
  sends nothing above that plan's price, names the relay, and pauses after `--retry-for`. The same applies to an account-wide quota.
- **Considered.** Releasing all VMs while waiting. It would cost two boots for a wait of seconds.
- **Cost.** The idle VMs of the wait count against the cap.
- **Test.** `TestJobWaitsForACheapRelayThatAnotherJobHasTaken`.
