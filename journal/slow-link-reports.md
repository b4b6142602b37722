# Reports of a slow link

## Problem

On real processes, with one link at 10% of its rate (8 source VMs, `--scale 0.001`), the job reported `link_recovered` again and again.
In two logged runs `bytes_delivered` then stood still for over 70 s, in one while the destination grew from 80 to 110 MB.

## The false recovery

A slow link that meets its lowered plan is tried at its full rate. It counted as recovered after ten windows without a new slowdown, or
after one window at half of the present estimate. The plan was still low during those windows, and one window can hold the delayed
confirmations of several.

A link now stores the rate that proves its recovery when it first slows down: half of its estimate, or the most that was ever planned for
it if that is less. It must deliver that for three windows in a row. The end of a cut no longer counts as the recovery of a slow link.
Only reports depend on this, so no plan changes. A link that recovers but is then planned below that rate stays marked as slow.

Slow senders and a slow link give equal counters, and [an attempt to tell them apart](bug-091-slow-link-reported-as-recovered.md) hid real
faults. The event and the bottleneck now name both.

## The frozen count

The job released source gateways, whose segments were interrupted. A lower bound kept the total from falling, and so hid all new bytes
until they exceeded the interrupted ones.

| Attempt | Result |
|---|---|
| Count the interrupted bytes only while their segment has no task | Still frozen for 21 s. I had believed a comment, by which the next task reports them again. It skips them, so they appeared only when the segment ended |
| Count them, per segment and destination, until the segment ends | Chosen. In a logged run that again fell to one source VM, the count rose in each 10 s sample |

A gateway reports one sum for its open tasks, so the bytes are attributed to them in order. A task that failed retains nothing, because it may send
the same bytes again, and the retries of an outage must not count as progress. After a store outage the count can therefore still lag for about one segment.

## The count froze again: bytes counted twice

After that fix, the same scenario (three clusters a run, 140 s, a limit of 20 s without a change while 2 MB arrive) still failed in three of six
concurrent runs, each time in one cluster. Samples of the status showed that each freeze began with a jump of 11 to 19 MB within one sample,
which the link could not have carried. No other cluster rose by more than 3.2 MB in a sample, apart from the first 3 s.

A gateway that is stopped while it holds tasks has them abandoned, which retains their bytes. It then still reports those tasks as interrupted.
That report raised the lower bound by the open bytes of its previous report, which were already retained. The count overstated the progress,
and stood still until the data caught up. I first suspected the in-order attribution to segments, but that cannot raise the total in one step.

Open bytes now count only for gateways that hold tasks. `TestFinalReportOfAStoppedGatewayDoesNotCountItsDeliveredBytesTwice` counted 600 bytes
instead of 300 without the change. The earlier test kills its gateways, so they send no final report.

| Build | Failed runs | Clusters that froze | Longest time without a change | Largest rise in a sample |
|---|---|---|---|---|
| e0166cfb | 3 of 6 | 3 of 18 | 21 s, where the run ended | 18.9 MB |
| With the change | 0 of 6 | 0 of 18 | 5 s | 3.1 MB |

Each build ran once as a batch of six on 32 shared cores, with one source directory for all runs, and the batches partly overlapped. At the old rate, six passes
have a probability of about 2%. The gateways' stops were not logged, so the link between the jumps and this cause rests on the code, the test and the second batch.

## Lead

The gateways were released because of a false `vm_slow`. A trial with more receivers compares its windows with one earlier window. At this scale a
sender needs over 3 s for a chunk, so that window can be almost empty. The job then kept one of eight source VMs, and ran at a sixth of the link's
slow rate. That happened in four of eight logged runs. It costs time only. [overload.md](overload.md#a-slow-link-mistaken-for-slow-vms) has the fix.

## A discounted rate is no proof

The factor for [saturated VMs](overload.md) brought the false report back. A job with one link at 10% also gets that factor, 0.32 to 0.45 in four runs, and the link's
evidence was divided by it, which passed for half of the earlier rate. Four of four runs of three jobs reported a recovery within 40 s. Only the measured rate counts now, and two
of two runs reported none in 70 s. A link that recovers while the VMs carry less than half of the profile is therefore used again without an event.

## A healed link stayed slow

With two direct destinations a link is planned at half of its estimate, so the proof of its recovery was 97 to 100% of its plan. On an overloaded host the job ran at about 92% of
that plan, and the event came 20, 85 and 218 s after the link had healed. Until then the status named the link as the bottleneck.

| Option | Result |
|---|---|
| A lower share of the plan for every window | Rejected on paper: a link that has improved to 80% of its plan, and still limits the job, would count as recovered |
| The midpoint of the slow rate and the plan | Rejected on paper: a link that improves from 10% to 60% of its plan passes it |
| Also accept a window in which the link is not the limit, and delivers 75% of the most that was planned for it and twice its slow rate | Passed in virtual time, and failed in three of three real runs. A log of the windows showed that this maximum was twice the plan, probably from a window with only one source VM |
| The same, with 75% of the rate that proves a recovery | Chosen. In virtual time the event comes within six windows at 90% of the plan, where it never came. On real processes it came after 17, 10, 8 and 17 s, and never while the link was at 5 to 30%. A link that stays slow cannot double its rate |

A new leader did not know which links had been reported, so it reported no recovery once the slowdown had become the stored estimate. The control record now has both rates of each such link.
My first test restarted the leader 30 s into the slowdown, and passed without the change, because the new leader then finds the slowdown again. A pause still forgets the link, without an event.
