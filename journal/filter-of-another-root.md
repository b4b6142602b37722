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

That left a sibling, a filter exchanged between jobs with different roots, an ancestor that the grant hides, and an inventory that ends before a
nested `.hopcopy/`. The model test added a job that delivered nothing, and so recorded nothing. The sibling is the weekly pattern: `runs/41`, then `runs/42`.

## The sender remembers

All those gaps have one cause: the record was at the partner's, where a job may be unable to find it.

| Option | Result |
|---|---|
| If one destination has a filter, require one for each | Rejected. It needs no history and closes every insertion, but it breaks each released command line that filters only one partner |
| List the parent directory for restricted siblings | Rejected. It is unbounded, a grant hides it, and siblings are often different partners |
| A new record in the work store | Rejected. It needs a write, an order among jobs and a format, and lacks the jobs of earlier releases |
| The coordinator's job records | Chosen. I had first rejected them, because a rented coordinator starts empty. That was wrong: it rebuilds them from the spend marks, which last 13 months |

Two copies count as one partner's if their sources and destinations are equal after the directory names in which both end are removed. So
`out/alice` and `out/bob` from one source are unrelated. From `lab/alice` and `lab/bob` they are related, and Bob needs `+ **` after Alice had a filter.
That false refusal costs one flag; the other error discloses data. The check is a pure function at submit, and rents no VM.
The destination's records stay, for jobs of other clusters.

One case stays unguarded, which an independent check showed: `latest` to `inbox/41` with a filter, then `latest` to `inbox/42` without one. It has the shape of
`out/alice` and `out/bob`, so refusing it would refuse every second partner in one directory. Only a partner's name can tell them apart.
