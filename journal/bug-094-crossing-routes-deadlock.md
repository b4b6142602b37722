# Bug 94: crossing routes deadlocked with a small buffer

- **Found by** a model testing the product.
- **Symptom.** With `--gateway-buffer 16MiB`, two destinations that forward to each other stopped after 8 MB, while their VMs were billed.
- **Cause.** A receive pool needs one chunk more than the highest rank of its lanes. Only jobs with a bucket had a minimum buffer for that, and only up to a fixed height.
- **Fix.** The pool grows to that size when such a lane opens. The topology's region count and chunk size bound what a sender can ask for.
- **Rejected.** A minimum buffer from the plan's height: a gateway keeps its buffer when a later plan is taller.
- **Cost.** A gateway whose pool is too small for its routes exceeds its buffer by up to one chunk for each link of the route.
- **Test.** `TestCrossingRoutesFinishWhenTheyAreTallerThanThePools`.
