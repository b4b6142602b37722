# Unknown costs, times and claims in the coordinator

In five places the state machine gave an unknown an optimistic value. Each had a failing test in the simulator first.

| Problem | Chosen | Rejected |
|---|---|---|
| A job that 36b45491 paused during its boots may have claimed its destinations without a task, and its cancel left `owner.json` | New jobs record `defers_claims`. The cancel of any other job cleans up | Cleaning up after every job that has rented a VM: each cancel during a boot would rent VMs again |
| The forfeit of a mark from a month's last day counted in the next month, so the earlier month's spend was below its bill | It counts in the mark's month, and against the next budget too if the mark is of the last 24 hours | One lease instead of 24 hours: a job that spends slowly can keep one mark for longer |
| A job whose plan had lost a link paused with a required cost at that link's price | The job releases its gateways and passes admission again. It continues if the cap allows, and otherwise pauses with the new plan's price | Solving a plan only to price the pause: it needs the same solve, and stops a job that could go on |
| A feasible deadline was refused 1-2 s after an outage of its source region, which still limited plans to one VM | Admission counts on the quota. A limit that failed starts caused also ends at the first boot | Ending every limit at a boot: a region that refuses further VMs boots its first ones too, and so does one whose gateways crash later |
| Only the copy phase checked `--min-gbps`, so a slow final check made a job 58% late without a word | Every phase compares the elapsed time with what the floor or the deadline allows | |

My first tests of the fourth row passed without the fix: after an outage of 40 s, the backoff of the starts outlasted the limit. They now use 7 s and 12 s.

## Costs and limits

- The cancel of a job from an earlier release rents a VM in each destination region, even if the job never had one.
- A job is admitted on VMs that a region has just refused. If the shortage lasts, it misses its floor and says so.
- A required cost applies the profile of the moment of the pause. If prices or links change while a job is paused, its resume pauses
  again before it rents a VM, and states the new amount.
- The fixed lease of a rented VM does not include the final check. A check that outlasts it starts again on a VM with a longer lease.

## Effect on the main job

`bench/fullsize` with `measured-40`, on equal seeds. "After" also has the changes to [slow links](slow-link-reports.md), [stops](recorded-stops.md) and
the quote of the final check, so these figures do not separate them. No run paused.

| Cap | Seeds | b480bf6a | After |
|---|---|---|---|
| Binding: median, 5th percentile, worst | 13001-13048 | 96.7%, 93.1%, 91.4% | 96.9%, 92.7%, 91.2% |
| Loose: the same | 13301-13316 | 97.9%, 97.4%, 97.2% | 97.9%, 97.5%, 97.4% |
| Floor: met for at most 1.005 times the ideal's cost | 12001-12016 | 16 of 16 | 16 of 16 |

The five kinds of random fault schedule kept every promise with `-first-seed 101 -seeds 500`.
