# Bounds on what grows with a job

## Rule

Every message, file, commit and allocation has a bound in bytes that holds with all documented maxima at once. A count is no such bound if an element's size depends on the job.
What does not depend on a task is built once for each gateway. A recovery costs requests in proportion to the work that was open, and not to the work that remains.

Bugs [506](bug-506-list-batch-bytes.md), [507](bug-507-shared-filters.md), [510](bug-510-record-listed-per-batch.md), [511](bug-511-lookups-after-failover.md),
[512](bug-512-rented-finished-jobs.md) and [513](bug-513-commit-size-and-split-depth.md) broke it.

## What to inspect after commits may have been lost

A new leader that never hears from one gateway cannot prove that its records are the newest, so any unassigned segment may have been started.

| Option | Result |
|---|---|
| Inspect only the next 1,024 segments | Rejected on paper. Tasks for buckets are spread over the key space by the load of the moment, which the lost commits held too |
| Inspect only if the silent gateway was a source | Rejected on paper. It passes the script, but a large fleet usually loses a source too |
| Trust the records after an ordinary election | Not built. The next leader would have to know whether an earlier one started from old disks, and a single coordinator gains nothing |
| Look up a sample of each segment | Rejected on paper. Chunks arrive out of order, so objects could be sent twice |
| Ask the sender's record | Chosen. Each task writes its intent there before its first change, so the record is exact and needs no new write |

## Still without a bound

| What | Why it remains |
|---|---|
| A job's list of fenced gateways, one entry for each lost destination gateway until the job ends | An entry may go only once every destination of its region has stored the fence, and no report says so. Dropping the oldest would let a frozen gateway write |
| A new leader's search for each queued job's predecessor, which compares all pairs | An index would have to repeat the rules for nested URLs and Azure accounts, and a missed overlap would let two jobs write one key. Not built |
| The other repeated, map and bytes fields of the wire messages | No test lists their bounds yet |
