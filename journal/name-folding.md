# Names that a destination folds

## Problem

On a file system that ignores case or Unicode normalization, `README` and `readme` are one file. The second key
replaced the first, both got receipts, and the job was reported done.

## Options

| Option | Assessment |
|---|---|
| Find colliding keys while listing | Not built. They are not adjacent in byte order, so memory grows with the listing, and folding rules differ by file system |
| Ask the kernel for the stored name | Not built. It needs a call that only macOS has, and no Mac was available to test it |
| **Create exclusively, and scan the directory if the name exists** | Needs no folding rules, and the file system decides races between gateways |

A writer probes for folding once. On an ordinary file system that is the only cost, apart from up to four `lstat`
calls for each empty directory that a listing inspects. On a folding one, scans are cached for 400,000 names, so
replacing many files of a larger directory is slow.

## Cases beyond the rename

- `Lane/x` and `lane/y` do not collide as files, but the second key would be stored as `Lane/y`. Every component is checked.
- Completing an upload renamed unconditionally. It now links first, as small objects do.
- A resumed segment would find equal content under the other spelling and write only a receipt, so `Stat` checks too.
- HFS+ stores names in normalization form D. A composed key would create the file, and the decomposed key would then
  match it exactly. Composed keys fail there before any write.

## Testing

The tests model folding with names that resolve but that a scan omits. No real folding file system was tested: the
kernel had no casefold support in ext4 or tmpfs, and did not mount an XFS image made with `-n version=ci`.
`TestKeysThatDifferInCaseAreNeverMerged` covers one when `TMPDIR` is on it.
