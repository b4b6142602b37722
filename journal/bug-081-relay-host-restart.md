# A short restart of a cheap relay's pool host paused a job

- **Found by** a model testing the product.
- **Symptom.** A job whose cap fitted only one relay paused within 3 s of that host's loss, despite `--retry-for 10m`.
- **Cause.** The optimistic plan that decides about a pause had only the hosts of that instant.
- **Fix.** While a job copies, that plan also has the VMs of its admitted and present plans. The job then [waits for the relay](bug-080-shared-relay.md).
- **Considered.** Assuming the profile's VMs everywhere. A job would then wait for regions that never had a host.
- **Cost.** If the host is gone for good, the job pays for its other VMs until `--retry-for` or its cap ends the wait.
- **Test.** `TestJobWaitsForThePoolHostsOfACheapRelay`.
