# Bug 470: a segment's failures exceeded what any reader accepts

- **Found by** a model testing the product.
- **Symptom.** With 1,024 failed keys of 700 bytes at 32 destinations, `job report` had no rows. After a pause the job forgot a key that it had never copied, and ended `done`.
- **Cause.** The failures of a segment were one file, whose bound held for one destination only. `Encode` did not check the 16 MiB that `Decode` enforces.
  The next pass took the first undecodable file, or the first gap, for the end of its predecessor.
- **Fix.** By [the rule](errors-are-not-absence.md): failures above 2 MiB of text become a directory of files under the same name, so one deletion still replaces them.
  The base names start with the index, so the reader is unchanged. A stored segment is checked against the reader's limits. The next pass skips only a lost file, and warns of a corrupt one.
- **Rejected.** Storing each cause once: causes name the destination, so 262,144 of them can differ. Shortening them to fit leaves 40 bytes each.
- **Cost.** One more deletion for a repeated task that has failures. No format changes. An oversized file that an earlier release wrote stays unreadable for `job report`.
- **Tests.** `TestFailuresThatExceedOneFileAreReadAndReplaced`, `TestPreviousPassOmitsOnlyTheKeysOfALostFile`, `TestOversizedSegmentIsNotWritten`.

The script of the false `done` has a racy setup: a pause lets the large file finish, also on 6294ea30, and the script then ends without a verdict.

## Still open: a lost segment forgets the keys that have left the source

A key that a pass had to copy fails as vanished if the next pass does not list it. The segment is its only record until a task starts, and the source no longer has it. These options were assessed by reading; none was built.

| Option | Obstacle |
|---|---|
| Fail the job after a loss | It could name no key, and the rerun would be `done` with the same objects. Nearly every loss has no such key, and is promised to cost only another listing |
| Compare the two passes' totals | New keys offset vanished ones, and a key that left after its copy is no failure |
| Store each segment twice | It doubles every listing's writes, and the usual loss, of the job's whole directory, takes both |
| Keep the keys in the coordinator | Its state would grow with the objects |
