# Bug 463: the status of a canceled job omits the failure of a lost task

- **Found by** the model test: seed 701247, without its cap and with a longer outage of the coordinator.
- **Symptom.** `job report` has `failed` rows for `DONE` and `z`. The status has `objects_failed` 1, names only `DONE`, counts `z` as pending, and lacks `has_inexact_counts`.
  The report is right. No object is lost or wrong.

  ```text
  put C/z 1
  put C/DONE 4
  put G/DONE 1
  cp C/ G/ A/ --publish-last
    at write 1 restart 2m
    at write 1 cancel
  ```

- **Cause.** A task writes its `.failures` file to the work store, and then sends its result. If its gateway is lost in between, and the job is canceled before the segment runs again,
  only the report reads that file. The cleanup recounts receipts but not failures, and `applyRecount` then declares the counts exact.
  With an outage of 15 seconds the gateway survives, and delivers its result.
- **Options.** The second was built, for the report.

  | Option | Obstacle |
  |---|---|
  | The cleanup reads the failures of the interrupted segments | It runs once per destination, but `objects_failed` counts a key once, and may include it since the listing |
  | The cleanup deletes those files, or the report skips them | It hides a true failure, and the file may belong to an earlier task of the segment that the status has counted |
  | `has_inexact_counts` after every lost task | It gives up the exact counts of nearly all such cancels |

- **Rule.** A failure counts once the coordinator has the result of its task. The status of an ended job names, per destination, the segments that have none,
  and the report ignores their files. The key is `pending` in both, as it would be after a cancel one moment earlier.
- **Why the second obstacle was none.** A finished task removes its segment from that destination's list, so no counted failure is ignored.
  The first option fails for another reason too: a destination's gateway has no access to the work store.
- **Seed 701247 itself** has exhausted its cap, so no cleanup runs. The model had been widened for it, and now again requires every failed row in the status.
- **Tests.** `failure-of-a-lost-task-stays-pending` and `status-without-a-cleanup-agrees-on-failures`, in `test/model/testdata`.
