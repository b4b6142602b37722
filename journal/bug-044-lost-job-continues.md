# An unrelated `cp` continued a rented job that was reported as paused

- **Found by.** A model testing the product.
- **Symptom.** After a coordinator was lost, the next one, even for a dry run, continued the job and charged itself to it.
- **Cause.** Only the client's view said `paused`. The spend mark still said `running`, so the restore activated the job.
- **Fix.** A rented coordinator restores a job whose active mark precedes its own start as paused, or a dry run as failed. A job that was being
  canceled still removes its staged data. A later term of the same coordinator continues its jobs.
- **Rejected.** Writing a paused mark from the client would bypass the claim that orders marks.
- **Cost.** After the loss of a coordinator, each job needs its own `cp` or `job resume`.
- **Test.** `TestLostJobStaysPausedUntilItsOwnCopy` in `test/cloud`.
