# `verify` reports `altered` after a done job

Both cases were found on real processes, in directories and on the local S3, Cloud Storage and Azure servers. Neither changes an object.

| History | Result | Possible fix |
|---|---|---|
| A job into `D/run1`, then one into `D` that updates a key below `run1` | `verify D` exits with 0, but `verify D/run1` reports that key, because only the receipts of `D` have its new content | Read the receipts of the ancestors, where the credentials permit it |
| A partner edits a copy, and the source loses its key | Later jobs are done and keep the copy, also with `--delete --existing replace`. `verify` still reports it, and advises a `cp` | Make it a notice. That would also hide the corruption of a copy that the source can no longer replace |

## The first case is fixed

For an altered object, `verify` reads the receipts in force of the ancestors (`receipt/ancestors.go`). An ancestor that cannot be
read is skipped, so the object remains `altered`.

Reusing `findSuccessors` was rejected. It accepts any later receipt in the history, which is safe within a tree because the other
destination is verified too. An ancestor is not verified, so a rollback to an intermediate version would pass. The object must
therefore have the version and the content of the newest receipt.

## A key that a job above the root has deleted

An absent object has no version to match, and receipts have a resolution of one second, so comparing two receipts could let a deletion
excuse the loss of a later delivery. The rule uses the two delivery records instead: the deleting job must have *claimed* its destination
after the delivering job *ended*. Ownership keeps such jobs from overlapping, and both times have nanoseconds. No ancestor may have a live
receipt of the key. If a record is missing or unreadable, the key stays `missing`.

| Rejected | Reason |
|---|---|
| The deletion's second is later than the receipt's | Three jobs on a local cluster fit in one second |
| The tombstone has the receipt's version | A job above may replace the copy before it deletes it, and S3 repeats an ETag |
| The start in the run's name | A merged run has the start of its newest input, and compaction drops deletions |

Both ancestor rules are tested in directories and on the S3, Cloud Storage and Azure servers.

## The second case stays a failure, with its own advice

A notice was rejected: a new version does not distinguish an edit from a damaging overwrite, and this copy may be the last one. `verify`
therefore still exits with 1. What was wrong was the advice, a `cp` that cannot help. Such objects now have their own cause and count, and the
message says to restore the copy from a backup, or to move it away and run `cp`. The test follows that advice to exit code 0.
A new status was tried and dropped, because scripts that look for `altered` would have missed these objects.
