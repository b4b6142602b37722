# Bug 654: a sole coordinator that dies during its first start never leads

- **Found by** a model that killed coordinators during their starts, and filled their disks.
- **Symptom.** Every later `cp` on that state directory waited without a message.
- **Cause.** etcd creates its log before the entry that adds the member. It restarts from any log, and so had no voter and no election.
- **Fix.** A sole member's log without a commit counts as lost, like a damaged one, so the member bootstraps again. It held no job.
  A member of a group already ignored such a log, but a local cluster took it for state, and withheld the permission to bootstrap. A later test found that. It now always grants that, which applies only if no member has a usable log.
- **Cost.** None.
- **Tests.** `TestSoleMemberLeadsAfterACrashDuringItsFirstStart`, `TestGroupLeadsAfterACrashDuringItsFirstStart`.
