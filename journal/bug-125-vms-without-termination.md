# Without a coordinator, some resources bill past their prepaid time (partly fixed)

- **Found by.** A model testing the product.
- **Symptom.** If no coordinator or command ever ran again, a hung Akamai VM, a hung AWS VM without its schedule, and Azure's disks and addresses kept
  billing.
- **Cause.** With the VM hung and no other process running, only the provider can delete anything, and only what it was told in advance. An EC2
  schedule needs the instance's ID, so it followed the start. [Termination times](termination-times.md) has the mechanisms of each provider.
- **Fix.** On AWS, a Step Functions execution starts before the instance, waits for its termination time, finds it by its tags and terminates it. Its
  role has the same permissions boundary as before. Nothing ran against AWS.
  A rented coordinator has Akamai VMs only while its [standby](coordinator-successor.md) could delete them too.
- **Remains.** Akamai has no timed deletion and bills a halted VM; the only fix is to rent nothing there, which is the default. Azure's auto-shutdown
  only deallocates, and a deletion needs a role assignment, which the documented role cannot create. Its `Microsoft.ComputeSchedule` API schedules a
  deallocation, but deletes only at once. A scale set that autoscales to zero would delete the disk and the address, but was not built: like an
  address inside a VM's resource, its address cannot name the zones that Internet routing requires, so it could lose the cheaper network to save $0.01
  an hour. The coordinator and each later command repeat failed deletions.
- **Given up.** With the VM hung and no other process running, only an action that the provider has stored can end the billing. Akamai's API stores none. On Azure, a stored deletion runs under an identity, which the
  Contributor role cannot authorize. The scale set is the one exception. It has no real attempt, because only Azure itself could show whether it keeps the cheaper network and deletes a hung VM in time.
- **Cost.** Four state transitions, about $0.0001, for each requested EC2 instance and each preparation of a region, which no job is charged. A new
  AWS policy, a second role, and one probe execution before a region's first VM.
- **Test.** `TestCallerThatDiesAtAnyRequestLeavesATerminationTimeExceptAsDocumented` and `TestKillingCopyAtEachProvisioningRequestLeavesNoUnpaidVM` in
  `test/cloud`. `TestKnownBug125AkamaiVMHasNoTerminationTime` shows the first remaining case, and
  `TestHungVMsStopBillingWithinWhatWasPrepaidExceptOnAkamai` allows only the two.
