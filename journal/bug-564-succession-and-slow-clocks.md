# Bug 564: three faults of succession and clocks

A model found them by reading. The first two were then reproduced in tests.

| Fault | Cause | Outcome |
|---|---|---|
| A successor deletes a warm VM on which another job has just started | Only the process that passed the VM on knows that the previous gateway's ID no longer names it | Fixed. A new leader pairs each releasing gateway with a booting one of the same VM name, and stops the VM only if that one does not report. `TestNewLeaderKeepsAVMThatAnotherJobHasJustTakenOver` |
| A job whose gateway has a slow clock looks stale, and is fenced | An assignment named the last 1,024 ended jobs by submit time, so the end of a long job moved the history's start to the present | Fixed. It names those that ended last. `TestAssignmentCoversEachEndedJobByIDOrByTime` |
| The loss of the standby during an outage of the work store blocks all commits | The coordinator waits for the witness | Not changed, see below |

The coordinator cannot tell a dead standby from one that still reaches the work store and has taken over. A commit could then spend a grant twice, and a release of VMs could delete the successor's fleet.
A timeout on the witness has the same flaw, unless the standby's takeover waits for a [lease](coordinator-successor.md) that needs the work store too. So the wait stays, and the manual states it. The cap holds, because every lease is prepaid.
A model's run with the real binary and a lease of 30 s saw the gateways' billing end after 31 s, against 18 s with a live standby.
