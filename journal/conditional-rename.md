# Replacing and deleting a file only if it is unchanged

## Problem

`--existing update` replaces only a copy that nobody has changed, but no rename is conditional on its target. By reading the code
(bug 444), an edit between the version check and the rename was lost. `DeleteObject` already compared the moved file, but a crash before
it put a changed one back left it in staging, which the fence removes. `SetModeAndTime` had two such windows: the replacement of a file
with several links, and `utimes`, which gave a fresh edit the source's time.

## Options

| Check | Assessment |
|---|---|
| A lock | Partners take none, and a stalled holder [blocks its successor](bug-122-duplicate-writes.md) |
| `RENAME_EXCHANGE`, compare the displaced file, exchange back | Chosen. The rename changes the ctime, so the comparison uses size, mtime, mode and inode |
| Also a read lease on the displaced file | Chosen: a process that opened the file earlier could otherwise write to the unlinked inode. Only local file systems count, because NFS and SMB deny leases for other reasons |

| Without `RENAME_EXCHANGE` | Assessment |
|---|---|
| Fail the key | Not built: the default would update nothing on NFS |
| Check, then rename | Keeps the bug |
| Move the file away, compare it, link the new one | Chosen. No edit is lost, but the key is absent for a moment |
| The same, and a fence restores the old copy | Not built: its new ctime would fail the successor's write, and a late restoration could deliver stale data |

| After a crash | Assessment |
|---|---|
| A synced record before each exchange | Not built: one more sync for each batch and each deletion |
| The slot's name lists the two files that may be removed | Chosen. The rename itself protects any other file. Only the key is in an unsynced record; without it, the file goes to `.hopcopy/displaced/` |

A fence renames a slot before it looks at it. Otherwise a stalled writer, or a second fence, could exchange it between the look and the unlink.

## Measurements

ext4, 4 cores of an AMD EPYC, alternating runs, files per second. Other work kept the load at 33 to 84 on 32 cores, so rates vary by a factor of two.

| Case | Before, or unconditional | Conditional |
|---|---|---|
| First copies of 4 KiB, 51,200 per run | 32,002; 34,563; 21,850; 24,789; 35,315 (`b480bf6a`) | 30,250; 35,442; 27,268; 36,583; 19,178 |
| The same with the final code, 16,384 per run | 14,774; 13,038; 14,768 (`b480bf6a`) | 11,750; 11,180; 19,282 |
| Their system calls on files, 5,376 copies | 121,618 (`b480bf6a`) | 120,899 |
| Replacements, a new key record for each, 51,200 per run | 13,692; 11,787; 8,029; 10,892; 6,448 | 3,276; 4,897; 5,083; 3,238; 2,168 |
| The same, 12,288 per run | 10,302; 8,831; 10,650 | 7,857; 8,642; 6,851 |
| Replacements, reused directory and record, 12,288 per run | 8,933; 9,296; 7,579 | 8,032; 10,016; 9,192 |
| Deletions | 4,246; 3,648; 3,754 (`b480bf6a`) | 4,275; 4,283; 4,482 |

The final code was not measured with 51,200 replacements. NFS was not available; the tests inject its `EINVAL`.

## A repeated write

A conditional write used to accept only a file with the writer's mark and one link. A symbolic link, a file system without extended
attributes, or a writer that stalled before its unlink then failed the key. It now requires the mark only where files can have one. The
cost: an equal link with the source's time, which another program creates during the job, counts as the job's.

## Wrong guesses

- A publication that lost the race started again with the same staged file. A test that edits twice showed that the partner may have
  edited that very inode while it had the key. It is now compared before each new attempt.
- The first version read the displaced file's status before the lease, and so missed a writer that closed the file in between. This was found by reading.
