# Bug 509: with over 64 open sentinels, the loss of a gateway restarted the listing, and the sixth failed the job

- **Found by** a model reading the design, and shown with `--publish-last` on every 100th key.
- **Cause.** A checkpoint carries at most 64 sentinels. With more, it held a marker from which no listing could resume, and that counted as lost state.

| Option | Outcome |
|---|---|
| Do not count such restarts | Not built: under preemptions, a long listing would never end |
| Commit no batch until the directory ends | Not built: the batch has no bound, and splits and the status need batches |
| Put the sentinels into the segments | Not built: every reader of that format would change |
| **A chain of files for each directory, which the checkpoint names** | Each sentinel is written once, and once more after each loss |

- **Cost.** While over 64 sentinels are open, a checkpoint takes about one more write, and a resumption reads those files in sequence. The job prepays their deletion.
  The marker stays, so an earlier release lists again instead of dropping the sentinels.
- **Tests.** `TestListingResumesWithAnyNumberOfOpenSentinels`, `TestListingResumesAmongManyOpenSentinels`.
