# Bug 526: a watch applies checks for a whole source to one run

- **Found by** a model that compared a watch with a job for the whole root, with one delivery file.
- **Symptom.** A run failed at every retry, on paid VMs: with `delete = true` if no partner had a share of it, and if it had `logs/` while `--exclude Logs/` matched only in other runs.
- **Cause.** Both checks counted only the job's directories.
- **Fix.** A run's sentinel proves the mount, so the run needs no selected file. A glob that seems mistyped in a run is checked against the rest of the source, until a key clears it.
  Dropping that check for a watch was simpler, but it is what keeps a mistyped exclusion from sending a participant's data.
- **Wrong guess.** The job's own matcher cannot classify the other runs, because it excludes everything outside its directories.
- **Cost.** Such a job lists up to the whole source, under its cap. For a glob that is mistyped, each retry does.
- **Tests.** `TestDeleteAcceptsARunWithoutAShare`, `TestGlobOfARunIsMistypedOnlyIfItMatchesNothingInTheWholeSource`.
