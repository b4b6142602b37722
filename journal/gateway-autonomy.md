# Gateways that outlast their leader

## Problem

With `--lease 5m` and a cap of ten times the cost, a 45 s absence of the coordinator delivered 1.4 s of traffic. Three things ran out in turn: segments after about a second,
grants after at most 12 s, and automatic leases after 30 s.

## Design

One duration, the job's *autonomy*, sizes all three. It is what 8% of the plan's slack pays for, at most 60 s, and grants above 10% are recalled. The slack is that of the plan in force and not of the
cheapest one, so a cap that binds holds about 3 s as before.

A pause must not complete while an unreachable gateway still writes. Money is no bound, because links and stores can be free, and a lease can last hours.
So a gateway starts no store request 60 s after its last directive, and a pause or cancel waits for that unless the VM is confirmed stopped or a cleanup has fenced it.

## Measurements

Real processes, a pool of six hosts, a job of about 60 s, and the coordinator killed for 45 s after 20 s. One run each, on a loaded machine.

| Version | Traffic in 45 s |
|---|---|
| Release b480bf6a | 1.4 s |
| Work for two thirds of the remaining time, so that gateways finish together | 22.2 s |
| **Work for 90% of it. A gateway returns what it cannot send before the job's end** | 42.3 s |

The first limit was a wrong guess: returns balance the end without it. In the simulator, a job of seven minutes ends within 15 s of its plan despite the absence, and the main job under a binding cap loses 0.1%.

The price is the forfeit. A relay that dies in a job of 57 s under a loose cap now forfeits 3.2% of the job's cost, and before under 0.3%. The bill does not change.

## What failed

| Seen | Cause | Rule |
|---|---|---|
| A separation made the job wait for "repeatedly interrupted" tasks | It revoked hundreds of queued tasks | Revoked tasks do not count |
| A slow destination got nothing for the last minute | It joins only unassigned tasks | No work is held ahead while a destination is throttled |
| A top-up left nothing under the spend mark for leases | It took the remainder while it waited for the next mark | A top-up for autonomy waits for the whole amount |

Paced tasks of small objects, listings and final checks are not held ahead. They stop once their running tasks end.
