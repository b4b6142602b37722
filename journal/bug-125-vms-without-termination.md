# Without a coordinator, some resources bill past their prepaid time (given up)

- **Found by.** A model testing the product.
- **Symptom.** If no coordinator or command ever runs again, a hung Akamai VM, a hung AWS VM without its schedule, and Azure's disks and addresses
  keep billing.
- **Cause.** With the VM hung and no other process running, only the provider can delete anything, and only what it was told in advance.
  [Termination times](termination-times.md) has the mechanisms that were tried at each provider.
- **Why no fix was found.**
  - Akamai has no timed deletion, and bills a halted VM. The only remaining fix is to rent nothing there, which is the default.
  - An EC2 schedule needs the instance's ID, so it follows the start. A fleet with `ValidUntil` is atomic, but reports quota errors only in its history.
  - Azure's auto-shutdown only deallocates. A deletion needs an identity with a role assignment, which the documented role cannot create.
- **What limits it.** The coordinator repeats failed deletions while its rental lasts, and each later command repeats them. Nothing new was built
  or tried against a provider for this entry.
- **Test.** `TestKnownBug125AkamaiVMHasNoTerminationTime` shows the first case, and `requireBoundedBill` in `test/cloud` allows no others than these.
