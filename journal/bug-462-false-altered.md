# `verify` reports `altered` after a done job

Both cases were found on real processes, in directories and on the local S3, Cloud Storage and Azure servers. Neither changes an object.

| History | Result | Possible fix |
|---|---|---|
| A job into `D/run1`, then one into `D` that updates a key below `run1` | `verify D` exits with 0, but `verify D/run1` reports that key, because only the receipts of `D` have its new content | Read the receipts of the ancestors, where the credentials permit it |
| A partner edits a copy, and the source loses its key | Later jobs are done and keep the copy, also with `--delete --existing replace`. `verify` still reports it, and advises a `cp` | Make it a notice. That would also hide the corruption of a copy that the source can no longer replace |

No fix was built.
