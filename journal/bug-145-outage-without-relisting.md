# An outage caused no second listing if the coordinator's process survived it

- **Found by** a model testing the product.
- **Symptom.** The coordinator was frozen or cut off until all gateways had exited. The job ended `done` without a file that was added meanwhile.
- **Cause.** Only a new leader checked whether the leases had ended.
- **Fix.** Each round of decisions marks the listing stale if all leases have ended, or if no gateway has reported for a lease and a boot.
- **Considered.** The leases alone. A leader that is cut off keeps renewing them in its own records.
- **Cost.** One more listing, also after a long wait for VMs.
- **Test.** `TestOutageBeyondTheLeasesCausesAnotherListingWithoutARestart`.
