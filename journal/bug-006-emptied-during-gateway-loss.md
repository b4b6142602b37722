# Bug 6: a destination that was emptied while its gateway was replaced stayed incomplete

- **Found by** a model testing the product.
- **Symptom.** The job was `done` with 30 of 60 files.
- **Cause.** Only the lost gateway's memory held an early key of the pass. The final check tested one key, of the segment that is sent last.
- **Fix.** The final check already reads each receipt file of the pass. It now also requires one object of each, a file if there is one.
- **Rejected.** Storing the first key in the job record or the destination: a new format, and it finds less.
- **Cost.** One read request for each segment, which quotes include.
- **Test.** `TestSuccessorDetectsAnEmptiedDestination`.
