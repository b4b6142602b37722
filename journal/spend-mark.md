# The spend mark and rolled-back coordinator state

## Problem

Raft does not protect a single coordinator whose disk is restored from a backup: it forgets grants and can issue the same money twice.
The mark in the work store bounds what any lost state can have committed. Writing it for each grant would put a second durable write on the top-up path, so it moves in steps.

## Options

| Option | Result |
|---|---|
| Use the mark only when its sequence is newer than the state | Rejected on paper: a rollback within one step goes unnoticed, and the cap can be exceeded by that step. |
| Forfeit up to the mark at every new term | Rejected on paper: each leader change would cost a step. |
| Withhold up to the mark, and release it once every gateway's report agrees with the state | Chosen. In the simulation, five leader changes of 5 s leave the ledger within 0.1% of the bill. |

## What the simulation found

The first version looked right and was not. Each random schedule has up to nine faults of 16 kinds, rollbacks and wiped disks among them.

| Run | Failing schedules | Cause | Change |
|---|---|---|---|
| 1 | 6 of 100 | In four, status was served from rolled-back state before any gateway could contradict it. In two, the fake gateway did not meter directives. | Status waits for the gateways' first reports. Directives on a replaced stream are charged by the coordinator. |
| 2 | 45 of 6,000 | Leases were refunded that the lost history had already refunded and spent. Abandoned histories reused mark sequences. Segments were leased before a mark recorded the admission, and were then resent. | Unverified gateways pay their whole lease. Sequences follow the clock. Leasing waits for that mark. |
| 3 | 13 of 6,000 | Mostly hangs: the status of an idle job stayed withheld. | Publish whenever that condition changes. |
| 4 | 5 of 6,000 | A rollback lost a launch (bill 9% above the ledger in one schedule) or a task change, with no grant that would reveal it. | Each launch waits for a new mark. Each task change reissues the grant, whose sequence the gateway echoes. |
| 5 | 0 of 6,000 | | |

The price is one work-store write before each batch of VM starts.
