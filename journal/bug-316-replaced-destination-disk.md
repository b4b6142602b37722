# Bug 316: a job pauses again after its full destination disk is replaced

- **Found by** a model testing the product.
- **Symptom.** A job paused for a full disk. After the operator had moved the destination to another file system, the same `cp` paused again and asked for the old store. A third one finished.
- **Cause.** The fix of [bug 300](bug-300-remounted-destination.md) pins the mount for the whole job, and the leader drops that pin only after a pause for a mismatch.
- **Fix.** The reason now says that a resume accepts a store that was replaced on purpose.
- **Cost.** None.
- **Remains.** The second pause.
- **Test.** `TestKnownBug316JobPausesAgainAfterItsFullDiskIsReplaced`.

## Given up

A build that dropped the pin at every resume ended the second pause, and failed `TestJobThatIsResumedWithoutItsMountPauses`: the job was `done` on the bare mount point.
The two tests give the job the same inputs, which are a pause for a full disk, another mount and an empty directory, so no rule passes both. Moved files are no evidence either,
because a directory that was copied to a new disk often stays below its mount point.
