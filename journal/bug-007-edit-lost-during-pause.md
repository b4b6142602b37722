# `done` although an edit or a sentinel left the source before it was copied

- **Found by:** A model testing the product.
- **Symptom:** A key with an older copy, or a new sentinel, was listed, and left the source during a pause. The job was `done`
  without it.
- **Cause:** The next listing accepted any receipt of the key, and skipped the sentinels of the previous pass.
- **Fix:** The destinations return the source version of each such receipt, which must be the listed one. The needed sentinels are
  sorted externally and merged in.
- **Rejected:** Holding the sentinels in memory: a glob may match millions.
- **Cost:** A listing after a pause reads the previous manifest twice if the job has `--publish-last`. An inventory carries the
  version of each missing key.
- **Test:** `TestKeyThatLeftTheSourceFailsUnlessItsListedVersionWasCopied`. The paused job of the released fixture has such an edit, and
  `TestReleasedPausedJobOpensAndResumes` expected `done`. It now expects that one failure, and a next job that sends only the withheld sentinel.
- **Second reader:** Another model checked that change. The fixture removes `m-failed` after its edit was listed, so `done` was
  wrong. The new test keeps every earlier assertion on the output, the spend and the copies, and adds the exact failure.
