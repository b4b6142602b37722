# Bug 305: a pause of a `--deliver-once` job published nothing and left S3 uploads

- **Found by** a model testing the product. It came from the fix of bug 184.
- **Symptom.** A pause after 867 writes had published no object, and 464 empty uploads remained after the job was done.
- **Cause.** Every call created all of its uploads, then staged all parts, and only then completed any. An interruption lost the IDs of the creations
  in flight, and the abort of the unrecorded uploads exceeded its timeout.
- **Fix.** Each group of 64 objects is created, recorded, staged and completed by itself. A writer has at most 256 in progress, and starts no group after
  its context has ended. The creations and their record outlive the context by 2 s, so a fence or the job's end finds the uploads.
- **Slow stores.** Only an acknowledged chunk counted as progress, so the drain ended after 3 s and the groups in progress were repeated. A pause now also waits
  while a destination's gateway reports new store requests. They may be retries, so that ends a minute after the last acknowledged chunk. With 1 s of latency,
  a paused and resumed job of 1,500 objects makes 4,500 data writes, as one without a pause does, instead of 4,688.
- **Cost.** A record and a fence check for each group instead of each chunk, and 256 staged writes in progress instead of 1,024 requests.
  A pause on a slow store takes as long as its chunks in flight.
- **Test.** `TestInterruptedCallPublishesGroupsAndLeavesNoUpload`, `TestPauseWaitsForADestinationThatIsSendingStoreRequests`.
