# A filter protects only its own root

A destination refuses a job that has lost its `--destination-filter`, but the record of that filter is read only at the job's own root.
On real processes, with directories, both of these sent every key to the restricted partner and exited with 0:

| Job with the filter | Next job, without it |
|---|---|
| `runs/run1` to `partner/run1` | `runs` to `partner` |
| `runs` to `partner` | `runs/run1` to `partner/run1`, after a destination was inserted before it |

Shifts, exchanges and omissions at the same root were refused, also at destinations of `b480bf6a`.

No fix was built. The options:

| Option | Gap |
|---|---|
| Read the record of the nearest ancestor | Covers only the second case, and not a bucket grant for one prefix |
| Search the destination for nested records | Must finish before the first key is sent |
| Keep the record in the work store, by location prefix | Covers both, but only within one cluster |

None covers a job into a new sibling of the restricted root, such as `partner/run2` after `partner/run1`.
