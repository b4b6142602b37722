# Withdrawn keys stay withdrawn

## Problem

After `--delete --delete-excluded`, a watch with an outdated delivery file, or any job with the old filter, sent the participant's data
to that partner again. The existing check lets a named partner change its filter, so this looked like a deliberate change. The manual only warned of it.

## Options

| Option | Assessment |
|---|---|
| A permanent tombstone for each deleted key | Not built. It is exact, but misses the participant's keys in later runs and those that the partner had taken. Compaction drops tombstones, and a partner may delete the receipts |
| Store the rules, and apply them to each listed key | Not built. It is exact too, but a partner could read the globs, which may name other partners' participants, and each refusal would rent VMs |
| Require the identical filter | Not built. It refuses the next withdrawal, and every job with a narrower `--include` |
| **Store hashes of the rules, and prove from the rules alone that a job selects no more** | Chosen. It is one pure function for the coordinator and the destination |

Each include rule of the job must be a recorded one, or be covered by a recorded catch-all, and must follow all exclude rules that preceded that one.
At another root, only a glob of one name counts, and only if it does not match the path between the roots. `TestAcceptedRulesSelectNoWithdrawnKey`
compares 4,000 random pairs of rules with the matcher, at three roots.

## Two records

The destination's `withdrawal.json` binds other clusters. It is written before the first deletion and before the completion marker.
Writing it at the claim would have recorded a mistyped glob, which only the listing refuses. The coordinator's job records bind a partner who
has moved `.hopcopy/` away with the inbox, and refuse at the submit, so an outdated watch rents nothing for that partner.

## Stating the intent

`--resend-withdrawn` replaces the record of one destination by the job's own rules. Deleting the record instead would have released every other participant too.
A token that names the withdrawal would be safe in scripts, but the two records can disagree about it after a cancel. So the watch and the delivery file reject the flag.

## Costs and gaps

- The record covers the whole destination, also after a withdrawal with `--directory`, and every destination of the job, also one that lost nothing.
  Each later widening of those filters needs the flag. In a list of include rules, a new participant and a withdrawn one look the same.
- Each listing reads one more file at the root, at each ancestor and at each nested root, beside the existing reads.
- A sibling root is not covered: nothing was withdrawn there.
- A job of another cluster passes if the partner has deleted the record, or if the record is at another root that the job cannot read or does not list.
  Earlier releases ignore it.
- The model test passes the flag in every job of a history with a withdrawal, so it checks the outcomes but not the refusal.
