# Copies without receipts, and excluded copies

## Problem

A listing found removed keys only through their receipts. A canceled job publishes objects before it writes those. If the source then lost such a key,
no job deleted or named the copy, and the next completion cleared the job's `unfinished/` record, which was the only reason to trust the copy's provenance.
For a withdrawal the same gap would end with exit code 0 while a participant's data stays.

## Rule

The job that completes an unfinished one first gives a receipt to each of its writes. While an unfinished job from the same source exists, the inventory names the objects without
a receipt. For those that the listing lacks, the destination tests the intents and each writer's mark, and the key then goes through `Decide` like any removed one.
The retirement task repeats the test, and writes the receipt under the writer's job ID, so that the mount records of that job apply.

| Option | Verdict |
|---|---|
| The cancel's cleanup writes the missing receipts | It needs a VM, money and the manifest. The cancels that leave such copies often have none |
| Only jobs with `--delete` search | A job without it clears the evidence first. `copy-without-a-receipt-gets-one-before-its-job-is-completed` pins that order |
| Every job tests every object without a receipt | One `HEAD` for each of the partner's own files, every week |
| `ListRemoved` lists its range of the destination again | Quadratic in a flat directory |
| The inventory names them, only while a job is unfinished | Chosen. A destination with receipts for all of its objects, in one page, makes no further request |

A copy that replaced one with a receipt still counts as edited until a job has completed. It is named, and the next `--delete` removes it.

## `--delete-excluded`

`SourceUnselected` goes through the rule of a removed key, so the manual's table has no new column. The differences:

| Question | Rejected | Chosen |
|---|---|---|
| A copy that has to stay | Fail its key. That withholds the sentinels above it and the marker, so the partner's other runs look incomplete until someone deletes one file | The job is `done`, the row is `excluded`, and the command exits with 1 |
| An excluded object without a receipt | Naming all gives exit code 1 for ever under `- **`, for the partner's own notes. Naming none hides every copy after a loss of `.hopcopy/` | It is named if the source has its key, at one `HEAD` each |
| An emptied directory | Removing every one races with another segment's `mkdir` and `link`. Keeping those that the source has leaves a directory named for the participant | The listing looks for one selected key in each directory above a deletion |
| A missing mount or an unreadable directory | Keeping the copy | The rules alone exclude a key |
| No selected file | The refusal of `--delete` | A partner may lose its whole share. A source without any file is still refused |

## What the model found

In 1,600 new histories, one. A job rewrote the tombstone of a sentinel that an earlier job had withdrawn, with its `FlagDeleting`, and after a pause reported the deletion as its own.
That was possible before, if the source lost the sentinel during the pause. The flag is now cleared in another job's tombstone.

Later seeds found two more. A job that deferred a key which it had written without a receipt was complete, so nothing kept its evidence; such a job now stays in `unfinished/` as a writer only.
And an excluded sentinel that one destination lacked got a retirement and a withdrawal in one segment.

## Own writes that were counted as `adopted`

An independent check saw 23 in Azure after gateway kills. Nine jobs to Azurite and a Cloud Storage server, of 400 to 600 objects with up to 30 lost gateways, gave none, so that run's cause is not known.
Removing all receipts of a job and marking it unfinished then tested the evidence for nine kinds of attributes and six of objects. Two causes remain:

| Cause | Effect |
|---|---|
| The job lists again, as after a pause, and finds its write without a receipt | `adopted`, with the flag of an own copy. It is replaced and deleted as usual |
| Metadata of about 2 KB leaves no room for `hopcopysource`, in any bucket | **A bug**: the copy was never deleted, and failed as foreign if the source changed before its adoption. Such objects now get intents |

After a loss of state, the first cause affected 163 to 258 of 401 objects, which `objects_new` omitted without a note. A copy's provenance names the source's version, not the job, and nothing says whether
the write replaced an object. Counting such a copy as new would be a guess, so a command now sets `has_inexact_counts`, and prints a line, for a destination with adoptions once the job has listed again.
That also marks a job that adopted only other programs' objects and was paused. The API's field keeps its narrower meaning, because a restore and the model test depend on it.
