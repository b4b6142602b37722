# Bug 180: a second name of a destination made the next job report a lost mount

- **Found by** a model testing the product.
- **Symptom.** After jobs to `/mnt/out` and to `file:///mnt/out?sync=fsync`, a third job to `/mnt/out` paused.
- **Cause.** A job looks for the identity file of the last job with its URL, but every completion deleted the files of all other jobs.
- **Fix.** Identity files are kept, and the coordinator compares locations instead of their spellings.
- **Cost.** One small file for each job, beside its delivery record.
- **Test.** `TestAnotherNameOfADestinationIsNoLostMount`.
