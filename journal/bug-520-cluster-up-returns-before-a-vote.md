# Bug 520: `cluster up` returns before a restarted coordinator votes

- **Found by** the audit in CI at a load of 240. `TestReusedContentIsExactInBuckets` restarted a coordinator and killed the leader 11 s later. Nobody led again, and the checker panicked.
- **Cause.** A restarted coordinator [rejoins as a learner](coordinator-restart.md), and the group has two voters until it is promoted. `cluster up` waited only for a leader.
  The checker took the error document of a command that had found no leader for a job without destinations.
- **Fix.** `cluster up` polls `/readyz` of every coordinator, and fails by name after two minutes. It also restarts a coordinator that was still exiting when the command began.
  The checker ignores an error document, which says nothing about a job.
- **Not explained.** Why that join took over 10 s. It needs several syncs on each member, and the machine was overloaded. A join takes under a second otherwise.
- **Cost.** `cluster up` returns after the join, and waits for a frozen coordinator too.
- **Tests.** `TestClusterUpReturnsOnceARestartedCoordinatorVotes` failed 2 of 2 times without the fix. `TestErrorDocumentIsNoReplyAboutAJob` panicked.
