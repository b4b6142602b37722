# `verify` reports `altered` after a done job

Both cases were found on real processes, in directories and on the local S3, Cloud Storage and Azure servers. Neither changes an object.

| History | Result | Possible fix |
|---|---|---|
| A job into `D/run1`, then one into `D` that updates a key below `run1` | `verify D` exits with 0, but `verify D/run1` reports that key, because only the receipts of `D` have its new content | Read the receipts of the ancestors, where the credentials permit it |
| A partner edits a copy, and the source loses its key | Later jobs are done and keep the copy, also with `--delete --existing replace`. `verify` still reports it, and advises a `cp` | Make it a notice. That would also hide the corruption of a copy that the source can no longer replace |

## The first case is fixed

For an altered object, `verify` reads the receipts in force of the ancestors (`receipt/ancestors.go`). An ancestor that cannot be
read is skipped, so the object remains `altered`. The fix was tested in directories only.

Reusing `findSuccessors` was rejected. It accepts any later receipt in the history, which is safe within a tree because the other
destination is verified too. An ancestor is not verified, so a rollback to an intermediate version would pass. The object must
therefore have the version and the content of the newest receipt.

## What remains

- The second case: a new version does not distinguish an edit from a damaging overwrite, so a notice would pass real corruption.
- A key that a job into `D` has deleted is `missing` for `verify D/run1`. An absent object has no version to match, and receipts
  have a resolution of one second, so a deletion could excuse the loss of a later delivery.
