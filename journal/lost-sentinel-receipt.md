# A sentinel whose receipt is lost after the listing

## Problem

The fault schedules that start with an earlier job's copies first passed on 13 new seeds. Six seeds were then
selected for a `lose-receipts` fault in the listing or the ramp. With sentinels, five of them failed nearly every key of a destination with
"a directory that holds this key cannot change".

A log line in the withdrawal showed the cause: no receipt, and an entry without a checksum. The listing had kept the unchanged sentinel on the strength of
its receipt, so nobody had hashed it. Without that receipt the withdrawal could not tell it from another program's, and locked its directory.
The manual says that a sentinel with the source's content is removed.

Three smaller reproductions, which removed or truncated all receipts after the listing, did not fail: the job listed again for another reason, which was not traced.

## Options

| Option | Result |
|---|---|
| Hash every sentinel at the source before its withdrawal | Not built. It reads each sentinel twice in every job, and a sentinel can be large |
| List again whenever a locking sentinel has neither a receipt nor a checksum | Not built. A foreign sentinel that the listing defers is never hashed, so the job would list for ever |
| Record in the decision that the listing relied on a receipt, and list again if that is gone | Chosen. The next listing has no receipt to rely on, so it hashes the sentinel and the job cannot loop. All six seeds pass |

Seed 7511 is now among the default schedules.

## A loss during the withdrawal

That seed later failed in the same way in 3 of 12 runs under load. A withdrawal looks a receipt up twice, with synced writes in between: to retire it, and to inspect
the sentinel. Only the first lookup was checked for a loss. Now both are, and 30 of 30 runs passed. A unit test loses the receipt after each read in turn.
