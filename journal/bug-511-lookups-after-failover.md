# Bug 511: after the loss of the leader and a gateway, every remaining object was looked up

- **Found by** a model's test on 252 machines.
- **Symptom.** 3.0 M more requests for 1.8 M objects.
- **Cause.** The new leader must assume that lost commits have assigned segments. Where tasks are spread over the key space, that was every segment.
- **Fix.** Such a task carries the time of the forfeit. The gateway lists the sender's record once for that time, and inspects only a segment of which the job has recorded a key.
  In doubt it inspects: for a range of a large object, a file that is corrupt or deleted, or over 16 candidate files. [The options](growth-bounds.md).
- **Cost.** One field in the task and one in the job's record. A build that ignores them inspects everything, as before.
  If the sender's record is lost together with commits, but the segments are not, the objects of those commits are sent again.
- **Remains.** File names hold 80 bytes of a key. Below a longer shared prefix with over 16 started tasks, all segments are inspected. So are those of a later pass.
- **Tests.** `TestLossOfTheLeaderAndAGatewayLeavesTheInspectionToTheSendersRecord`, `TestLostCommitsCauseNoLookupInASegmentThatNoTaskHasStarted`, `TestSegmentsOfLostCommitsAreNotSentAgain`, `TestMayHaveChangedFindsOnlyTheKeysOfTheJob`.
