# Bug 518: relays that reconnect slowly to a new leader are declared lost

- **Found by** a run on 252 machines. About 5 s after a freeze of all coordinators, 44 running relays were lost. `cp` also printed 0 Gbps while its byte count grew.
- **Rule:** see [515](bug-515-lease-ends-before-start.md).

| Cause | Fix |
|---|---|
| Late reports extend the timeout of 5 s, but a first report after a leader change or a freeze never counted as late. A gateway's own timeouts for a silent stream and a handshake are 10 and 8 s | A gateway that has sent nothing since then gets the 15 s of `OverloadGrace`. It is still routed around after 2 s |
| The rate followed the remaining bytes, which never rise. After lost tasks it was 0 until their bytes had been delivered again | It is at least the rate of the slowest destination |
| `attachmentTimeout` counted from the start of a term, so a leader that loaded its state for 10 s yielded to a peer that did the same | It counts from when the term first serves |

- **Cost.** A gateway that hangs across a leader change is replaced after 20 s instead of 5. One whose VM has ended is replaced as before.
- **Not shown.** These causes come from reading and the simulator; the run on 252 machines was not repeated. Its seven gateways whose leases ended in the freeze had what their tight cap paid for.
- **Tests.** `TestRelaysThatReconnectSlowlyToANewLeaderAreKept`, `TestThroughputIsPositiveWhileLostTasksAreRepeated`, `TestAttachmentTimeoutStartsWhenTheLeaderServes`.
