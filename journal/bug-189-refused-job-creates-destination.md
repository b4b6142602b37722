# Bug 189: a refused job creates its destination

- **Found by** a model testing the product.
- **Symptom.** On separate machines, a job that is refused for its cap leaves `.hopcopy/identities/JOB` in each destination, and creates a missing directory.
- **Cause.** A gateway writes that file when it first opens the store.
- **Fix.** The task that releases the destinations of a job that was never admitted removes the file. If no other metadata is left, it also removes the directories
  that were created for it, each only if it is empty.
- **Rejected.** Deferring the file: it shows, before admission, that two destinations are one store or that hosts do not share one.
- **Cost.** One deletion in a bucket.
- **Test.** `TestRefusedJobLeavesItsDestinationsAsTheyWere`.

## Fixed: a destination without a gateway

The file and its directories stayed if the destination had no gateway at the refusal, or lost it during the release. A refused or failed job now rents a VM for the release, as a
canceled one does, and warns if it gets none. That can delay the refusal by a boot. `TestRefusalReleasesADestinationWithoutAGateway` shows it.
