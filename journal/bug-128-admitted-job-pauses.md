# Bug 128: an admitted job pauses without a fault

- **Found by** models that checked the hashing in place and the transcoder. The first part is fixed, and the second is **given up**.
- **Symptom:** a job is admitted, and pauses under its cap with a higher required cost. The cap holds.
- **Cause:** admission assumed that uncompared copies are equal, and assumes that the content compresses like its sample.
- **Fix:** admission prices the replacement of all uncompared copies. If the cap does not cover that, the job first lists again and compares every copy,
  so that it is admitted or refused on exact work. A cap that is derived from a floor includes the replacement.
- **Cost:** such an adoption lists twice, and hashes on one VM per region. A cap that covers a full copy keeps the speed of a fleet.
- **Given up, after an attempt:** admission at the worst case, without compression or transcoding, was built. It refuses the misleading job, but also each job that fits
  only because of its saving, which the manual promises to admit: `TestCapBelowTheUncompressedCostRentsLargerVMsAndTranscodes` and `TestWorseCompressionIsReplannedToFit` failed.
  No sample can do better, because two sources can differ only in the bytes that it skips. Compressing every byte first spends the cap on a job that may then be refused.
- **Tests:** `TestJobIsRefusedIfItsCapDoesNotCoverTheCopiesThatDiffer`, `TestEqualCopiesAreAdoptedUnderACapBelowTheirReplacement` and
  `TestKnownBug128MisleadingSamplePausesAnAdmittedJob`.
- **Later:** the second part was [fixed with an upper bound](unknown-costs.md), and its test inverted.
