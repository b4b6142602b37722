# Bug 475: a coordinator that one listing lacked counted as dead

- **Found by** a model testing the product.
- **Symptom.** After a handover and one empty VM listing, `job status` deleted the healthy successor and its fleet. From another Google project, `job pause` printed `paused` while the job ran on.
- **Cause.** Both paths of the search took a listing without the VM for proof, and never read the liveness record.
- **Fix.** By [the rule](errors-are-not-absence.md), a command follows the record's address whatever the listing has. An unlisted coordinator is dead once the record is unchanged for 20 s, has expired, or says that the rental has ended.
  A coordinator writes that last state before it deletes its VMs, so an ordinary end costs no wait. `cleanup --force` fails if an unlisted coordinator keeps rewriting the record.
- **Rejected.** Recording the account at `init`: it does not cover a partial listing, and existing configurations have none.
- **Cost.** After the loss of a coordinator and its standby, the first command waits 20 s, and it needs the work store. One more write for each rental, and one read for each work store in a search that lists no coordinator.
  The record has a new field, which earlier builds ignore.
- **Remainder.** From another project, a coordinator that is frozen for 20 s counts as deleted although that command cannot delete it.
- **Tests.** `TestOneEmptyListingDoesNotEndAHealthySuccessor`, `TestAnotherDefaultProjectDoesNotHideTheCoordinator`.
