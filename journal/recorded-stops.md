# A stop is shown only once it is recorded

## Problem

With a read-only work store, `job cancel` failed after 10 s, but the status then said `canceled`. After a loss of coordinator state the
job continued from its last spend mark and ended `done`. A job that paused by itself did the same. An
[earlier proof](bug-205-stop-not-marked.md) shows that a new leader cannot know of such a stop. It assumed that the stop must be shown.

## Options

| Option | Result |
|---|---|
| Hold the job in its release phase until a mark has its outcome | Rejected on paper. The mark with the outcome `done` precedes the completion markers, so it proves nothing, and every job would pay and wait for one more mark |
| Derive the shown state from the last durable mark | Rejected on paper. After `work-store init --lost`, every finished job would be shown as running until its mark was written again |
| The job stops as before, and its record keeps the earlier state for clients until the final mark is durable | Chosen. It needs no further mark. The status already waited for that mark, but only for 5 s |

The stop's event and its webhook request are withheld too. The request stays in the queue, because the final mark must hold it.

A job whose stop is hidden would keep `cp` waiting for ever, and its webhook silent. So once the work store needs an operator, or has
failed for a minute plus three boots, the job gets `is_stop_overdue` and the event `stop_unrecorded`, and a waiting command exits with 1.

## Costs and limits

- A full or read-only work store now ends `cp` with exit code 1 instead of 4. The job is paused once the store is repaired.
- If the cap pays for no further mark, the stop is shown without one; otherwise such a job could never end. After a loss of state it could
  spend what its cap exceeds its last durable mark by. That is less than two marks, plus the price of the failed retries.
