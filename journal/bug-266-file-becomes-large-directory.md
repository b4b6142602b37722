# With `--delete`, a file that became a large directory failed many of its files

- **Found by:** A model testing the product.
- **Symptom:** A file was replaced by a directory of 3,000 files. Hundreds failed with "a parent of the key is a file".
- **Cause:** A deletion preceded only the objects of its own segment, and later segments ran beside it.
- **Fix:** A segment waits for the one that deletes a file with the name of one of its directories, as for the origin of a
  reused object.
- **Cost:** Those segments start later.
- **Test:** `TestFilesOfANewDirectoryWaitForTheDeletionOfItsName`.

## Fixed: names that a later segment frees

A file that replaces a directory precedes that directory's deletions in key order, and a segment can wait only for earlier ones.
A resumed listing also forgets the deletions before its checkpoint. Waiting for
later segments could deadlock, because those may wait for this one.

A destination now marks a failure whose cause is a taken name. If the pass also had deletions, and [that name is free at its end](bug-387-taken-name-sent-twice.md), the job lists again and sends what
failed, at most twice. That costs a listing and those objects' bytes, which the quote does not include.
`TestFileReplacesADirectoryThatALaterSegmentDeletes` fails without it. `TestNameThatNoDeletionFreesFailsAfterTheDeletions` covers a name that
stays taken.
