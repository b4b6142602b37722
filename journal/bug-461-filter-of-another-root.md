# A filter protected only its own root

A destination refuses a job that has lost its `--destination-filter`, but the record of that filter was read only at the job's own root.
On real processes, with directories, both of these sent every key to the restricted partner and exited with 0:

| Job with the filter | Next job, without it |
|---|---|
| `runs/run1` to `partner/run1` | `runs` to `partner` |
| `runs` to `partner` | `runs/run1` to `partner/run1`, after a destination was inserted before it |

Shifts, exchanges and omissions at the same root were refused, also at destinations of `b480bf6a`.

The options:

| Option | Gap |
|---|---|
| Read the record of the nearest ancestor | Covers only the second case, and not a bucket grant for one prefix |
| Search the destination for nested records | Must finish before the first key is sent |
| Keep the record in the work store, by location prefix | Covers both, but only within one cluster |

None covers a job into a new sibling of the restricted root, such as `partner/run2` after `partner/run1`.

## The fix

It combines the first two options under one rule: a job without a filter is refused if the last job of any directory above or below
had one. The ancestors are read before the claim. The inventory reports the nested records that it passes, and those of the directories
in which a scan starts, so there is no second listing. A record with a receipt was copied as data and does not count.
`+ **` is not remembered for another root, because the records of two roots have no reliable order.
`TestJobAboveOrBelowARestrictedRootNeedsAFilter` covers both directions. The cost of three more requests per ancestor was not measured.

These gaps remain, by reading: a sibling, a filter exchanged between jobs with different roots, an ancestor that the grant hides, and an
inventory that ends before a nested `.hopcopy/` because all of the source's names in that directory sort before it.
