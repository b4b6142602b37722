# A canceled rented job locked its destination against other source regions

- **Found by.** A model testing the product.
- **Symptom.** After a cancel without cleanup, every job from another source region failed because the destination belonged to an unfinished job.
- **Cause.** The cluster ID in an owner record includes the work store, of which a rented cluster has one for each source region.
- **Fix.** `cp` hands the coordinator the IDs of the other work stores' ended jobs, and gateways treat their owner records as stale. An unfinished job
  of another region still keeps its whole destination, subdirectories included.
- **Rejected.** One ID for all work stores would not match stored owner records, and would admit nested jobs that no coordinator has compared.
- **Cost.** One more field in the control protocol.
- **Test.** `TestOnlyAnEndedJobCedesItsDestinationToAnotherSourceRegion` in `test/cloud`.
