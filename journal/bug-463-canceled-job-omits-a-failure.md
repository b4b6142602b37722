# Bug 463: the status of a canceled job omits the failure of a lost task

- **Found by** the model test: seed 701247, without its cap and with a longer outage of the coordinator. **Open.** There was no time for a safe fix.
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
- **Options,** none of them built.

  | Option | Obstacle |
  |---|---|
  | The cleanup reads the failures of the interrupted segments | It runs once per destination, but `objects_failed` counts a key once, and may include it since the listing |
  | The cleanup deletes those files, or the report skips them | It hides a true failure, and the file may belong to an earlier task of the segment that the status has counted |
  | `has_inexact_counts` after every lost task | It gives up the exact counts of nearly all such cancels |

- **Seed 701247 itself** has exhausted its cap, so no cleanup runs and nothing may read the file. Its status has `has_inexact_counts`, which `docs/jobs.md` permits, but the model
  applied that flag only to the counts per destination. It now lets the status omit a failed key if the cleanup has failed and each destination that fails the key has the flag.
  `status-without-a-cleanup-omits-a-failure` pins it.
- **Workaround.** Use `hopcopy job report`.
- **Test.** `TestKnownBug463CanceledJobOmitsTheFailureOfALostTask`.
