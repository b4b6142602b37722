# Bug 198: two jobs that wait for each other's cheap relay deadlock

- **Found by** a model testing the product. **Open.**
- **Symptom.** Each region has one VM, and the cheap relay of each job is the source region of the other. Submitted together, they deliver nothing until one or both pause after `--retry-for`.
  In sequence, both finish within the same caps.
- **Cause.** A job that [waits for its relay](bug-080-shared-relay.md) keeps one VM in each other region of its plan (`findTargetAwaitingRelay`), and nothing breaks a cycle of waits.
- **Considered.** The newer job of a cycle could release its VMs and queue, as for a preemption; that was not built. Without the wait, a job spends its cap on a route that cannot finish, which is worse.
- **Cost.** The idle VMs count against the caps, which hold.
- **Test.** `TestKnownBug198JobsThatWaitForEachOthersRelayDeadlock`.
