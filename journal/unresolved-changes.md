# Changes that a cancel, a crash or a late request leaves open

## Problem

Bugs 118, 444, 467 and 496 to 500 each left a change that a job had begun without an outcome, and a later reader guessed one.

## Rule

A job ends only once each change that it began is resolved, or recorded as unknown in a form that every later job honours.
Whoever revokes a writer resolves its changes, because only then can they no longer move. Evidence is deleted only by a job that has replaced it with a receipt.

| Change | Resolved by | Bug |
|---|---|---|
| A deletion of a segment's copies | The cleanup looks up each marked key | [497](bug-497-canceled-deletion.md) |
| A replacement in two steps | The fence publishes the verified file | [444](bug-444-absent-key-after-a-crash.md) |
| A publication without a receipt | Its claim stays until a job has covered every key | [467](bug-467-omitted-key-loses-its-claim.md) |
| An unanswered request | A record that the final check of each job for its directory honours, in any root | [118](bug-118-late-request-changes-a-completed-copy.md), [634](bug-634-late-request-blocks-other-directories.md) |
| A change below another root's marker | That marker is suspended until the job, or one that covers it, completes | [498](bug-498-marker-beside-another-root.md) |
| The removal of the claims | The fence removes the tree | [496](bug-496-claims-directory-blocks-the-fence.md) |
| A deletion of a copy that another root records as delivered | The deleting job removes the claims there, and a reader of that receipt looks for the deletion | [633](bug-633-deleted-copy-counts-as-taken.md) |
| A discard of Azure blocks | It no longer touches a committed blob | [500](bug-500-discarded-azure-blocks.md) |

The rule needs reads that show the newest write, which [499](bug-499-cached-control-files.md) broke.
