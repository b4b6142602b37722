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

## Lead

The gateways were released because of a false `vm_slow`. A trial with more receivers compares its windows with one earlier window. At this scale a
sender needs over 3 s for a chunk, so that window can be almost empty. The job then kept one of eight source VMs, and ran at a sixth of the link's
slow rate. That happened in four of eight logged runs. It costs time only, and was not changed.
