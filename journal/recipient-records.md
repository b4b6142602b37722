# One record for each recipient

## Problem

Models that tested `6294ea30` found seven ways past the checks of a partner's filter ([461](bug-461-sibling-root-without-a-filter.md), [479](bug-479-watch-splits-an-exchange.md) to
[485](bug-485-job-of-a-removed-partner.md)). Each check compared a job with whichever jobs were nearby: the other destinations of one earlier job, the jobs that were not yet
batched, or those at a nested root. It ran only at a job's creation.

## Rule

Each partner's name and each destination has a record of its last filter and its last withdrawal. A verdict depends only on those records and on the job's whole list of
destinations, never on which jobs are nearby or on how a watch has divided that list.

## Where the records are

| Option | Result |
|---|---|
| New records in etcd and in the work store | Not built. It needs a format, a migration, a paid write before each admission, and an order with the job's own record after a rollback |
| More key hashes in each batch of finished jobs | Not built. Released batches lack them, and "which partner has this rule?" would decode every batch |
| **An index of the job records, built at each restore** | Chosen. Those are already durable for 13 months, in etcd and in the spend limit records, so a rented coordinator and an upgrade need no code |

`ownership.Recipients` has lists by partner, location, mapping, parent and ancestor. A job counts from its submit, and stops counting if it ends before its admission. A compaction
at each doubling keeps the last admitted entry of each location, so the size follows the number of recipients.

`BenchmarkCheckAmongManyJobs` has 50,000 finished and 10,000 queued jobs, each with its own root and filter, on an AMD EPYC under a load of about 130:

| Operation | Time |
|---|---|
| Check of an unchanged filter, or of a new sibling | 9 to 25 µs |
| Check of a widened filter, which visits all filters | 22 ms (158 ms when it visited all recipients instead) |
| Building the index | 1.0 to 1.3 s |

A new leader also decodes the batches. For 50,000 jobs of a watch that took 0.34 s with 2 partners, and 3.9 s with 32. So a batch with many repeated deliveries now stores the first and
the last of them separately, which takes 0.02 s and 0.15 s. Released batches are decoded whole until they are rewritten, which is after 30 days or at their expiry.

## A watch's whole file

| Option | Result |
|---|---|
| Judge each destination by itself | Rejected by reasoning: `+ **` for one partner is the documented override, and is a leak only if another partner gets its old filter |
| A call that checks the file when the watch starts | Not built. A rented watch has no coordinator then, later jobs would get other verdicts, and the destinations' own check would stay split |
| **Each job names the destinations that it omits** | Chosen. Any part fails as the whole does, and the job shows which file it came from |

Refusing only the partner that gains keys would not do: the other's job would pass, and its new record would hide the exchange from the retry. A watch's job now has the size of one for all partners.

## What counts as an exchange

A restricted destination gains a whole filter, an include rule or the lack of an exclude rule that another destination gives up in the same job. Edits of other rules do not hide that.
I first tried the distance between sets of rules on paper; it refused a partner that only caught up with another. If the job lacks the other recipient, nothing shows that it keeps its filter,
so adopting that filter is refused too. That is stricter than before. A confirmation counts only if it did not move along with a filter. My first version took a change from `+ **` to no filter for giving up a share; the model test found that.

Filters that share no rule with either earlier one cannot be told from two edits. Refusing those would refuse every weekly list of samples.

## Jobs that precede a withdrawal

Its admission fails each active job that its rules outdate. A resume or a repeated `cp` is refused from its submit on. Stopping jobs at the submit would let a typo stop them.
A [queued withdrawal](bug-617-queued-withdrawal.md) stops them at once, because they would otherwise finish first.
The test is the existing conservative one, so `- /run1/` also stops a job into `inbox/run3`; the model test showed that.

## Other clusters

They share only the destination. A job to a new directory now also reads the records of its *series*: up to 64 siblings whose names differ only in numbers. Reading all siblings was rejected,
because one may be a dead mount, and every new destination would pay. My first version took a missing parent for an outage, and paused the job.

No check can see a record that the grant hides or that the partner has deleted. An exchange of edited filters would need hashes of each partner's rules at the others, from which they could guess
the participants' names.

## Several sources, series and mirrors

A model's test of the first version found that "the newest record" is too coarse ([611](bug-611-other-source-hides-a-filter.md) to [616](bug-616-shared-edit-is-refused.md)). The rule is now: **the most specific record
counts, and a less specific one never hides it.** That is the same source before another, and the same series before another sibling.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| A partner's new source | Its newest filter, which an unrestricted delivery hides | Any restriction that it still has |
| What a withdrawal binds at a disjoint root | Nothing at an earlier destination: a participant's report would reach the partner | The filter describes the recipient and always binds. The job's globs describe one source, and spare a separate copy |
| When another series is another recipient | If this one is older: an outdated file with the old naming would send | If this one has a withdrawal of its own |
| Following another's edit | If the other ever had this filter: a filter that was passed on looks the same | If the other's last change left this filter, after this recipient's last job |

For the last, the compaction and the batches also keep the two deliveries around the last change of a filter.

The model's oracle had accepted too many refusals. It now accepts a stop only for a related withdrawal whose rules the job lacks, and an exchange only for a rule that moves, never for a shared catch-all.
It requires the refusal of a new root that follows a restricted sibling without a filter, or its partner's delivery of the same source with another filter.
