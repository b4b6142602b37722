# Bug 515: on a slow disk or work store, each first lease ends before its VM starts

The rule of this entry, and of [518](bug-518-reconnecting-relays-are-lost.md), [519](bug-519-early-cancel-leaves-owner-record.md), [670](bug-670-hedges-never-follow-a-slow-bucket.md)
and [671](bug-671-repeated-command-is-never-acknowledged.md): **a timeout starts when its work can start, follows the measured latency, and ends nothing that makes progress.**

- **Found by** a model testing the product. With 1.6 s per sync, a copy of 1 MiB lost 14 gateways in 170 s and never ended.
- **Reproduced** in the simulator, whose commits can now block the event loop. 16 of 24 combinations of latencies failed, some with only a slow work store.

| Cause | Fix |
|---|---|
| A launch carried the deadline from the opening of its account, two commits and a limit record earlier | It carries the present deadline, and waits while a limit record for a necessary extension is written |
| A lease of 8 s is shorter than its renewal | It lasts six times the latency of a limit record, which includes a commit: up to 68 s, and as far as the surplus pays |
| A record's step covered 2 s of VM time, so an extension that waited longer for one record needed the next | The step covers three latencies of VM time, and one of spend if the slack allows |
| The first gateways took each record's whole step, and the last fell silent once its control allowance was used up | A gateway that has used half of that allowance is served first |
| A launch whose lease ended before it was sent counted as a failure of its region | It is refunded and requested again |
| A write counted as stalled after 10 s | Or after twice the latency, if that is longer |

- **Rejected.** A longer default lease only moves the limit, and raises every quote. Serving every overdrawn gateway first changed the start of healthy jobs, and failed a test of a recovering link.
- **Cost.** No lease changes below a latency of 0.17 s, and none of the usual length below 1.3 s. Above that, a lost gateway or a loss of state forfeits more.
- **Not changed.** An operator's `--lease` is used as given. A commit of over 2 s still counts as a freeze of the coordinator, which restarts its timeouts: that loses no gateway, but can delay the replacement of a frozen one.
- **Test.** `TestSlowDiskOrWorkStoreLosesNoGateway`, with commits of up to 10 s and limit records of up to 15 s. The script's copy is done in 110 s, without a loss.
