# Bug 128: an admitted job pauses without a fault

- **Found by** models that checked the hashing in place and the transcoder. **Open**: both parts are reproduced, and no fix was built.
- **Symptom:** a job is admitted, and pauses under its cap with a higher required cost. The cap holds.
- **Cause:** admission assumes that uncompared copies are equal, and that the content compresses like its sample.
- **Options:** only reading every byte decides either before admission, which doubles a transfer's reads and makes one VM do the hashing of a fleet.
  Admitting at the worst case refuses every adoption and every compressed job that fits only because of its saving.
- **Tests:** `TestKnownBug128AdmittedJobPausesIfUncomparedCopiesDiffer` and `TestKnownBug128MisleadingSamplePausesAnAdmittedJob`.
