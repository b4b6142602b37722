# What reaches a partner besides data passes an allowlist

## Problem

Two paths named what to remove, and passed on everything else: the copy of a nested `.hopcopy/` ([486](bug-486-nested-metadata-passes-filters.md)),
and a partner's report ([487](bug-487-partner-report-discloses.md)). Each new file or field therefore leaked by default.

## A nested `.hopcopy/`

| Option | Assessment |
|---|---|
| Add the restored copies and `displaced/` to the list of omitted names | The next new file leaks again, and receipts still name excluded keys |
| Never copy it | Simplest, but a copy of a tree of deliveries could no longer be verified against their own receipts, which the manual promises |
| Filter the receipts while copying | The copy would differ from its source, and the marker's digest would no longer match |
| Omit the records only if a key below them is really excluded | The listing meets `.hopcopy/` before most of those keys, and receipts also name keys that the source has dropped |
| Copy only the lasting records, and only where no rule or file list applies | Built first. It silently dropped a user's own file below such a directory from a job without any rule, which an existing test forbids |
| Copy nothing where a rule or a file list applies, and elsewhere all but job state | Chosen. The allowlist of a restricted destination is empty, and no file discloses anything to one that gets every key |

That condition is in the matcher, not in the listing. So the records count as unselected everywhere, and never as removed from the source.
It applies to keys and not to subtrees, because the listing must still reach the directory to see that the source is a copy.

A model that tested it found two faults in the first version. It let every withdrawal delete the records that an earlier job had delivered. They always lie in a source that is itself a copy,
where a job deletes nothing, so an unrelated withdrawal exited with 1 for ever. Now only a rule that matches them withdraws them.
And the files that 6294ea30 had delivered, but that the listing omits, counted as removed, so `--delete` found them at the source and listed six times.

The work store inside a source was refused if a glob selected its files. A job with a glob now copies none of them, so it is refused only for a symbolic link into them.

A record that a file list names [fails by name](bug-683-file-list-drops-nested-record.md), because the omission of a listed key would be a wrong answer.

## A report

`--destination` always redacts. The locations and the selection are built field by field, as the job already was.
