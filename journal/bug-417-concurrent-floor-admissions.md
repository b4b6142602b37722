# Bug 417: two deadlines were admitted on the same VMs

- **Found by:** a model testing the product.
- **Symptom:** Two jobs were submitted together, and each deadline needed two of a region's three VMs. Both were admitted, and one missed its deadline.
- **Cause:** An admission is solved outside the event loop, and its result was not compared with the floors that were admitted meanwhile.
- **Fix:** A floor's first plan is requested again if it does not fit beside the targets of the running floors, at most three times.
- **Cost:** Those further solves.
- **Test:** `TestOneOfTwoConcurrentDeadlinesThatNeedTheSameVMsIsRefused`.
