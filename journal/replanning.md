# Slow relays and cut links

Runs are `bench/mainjob` and `bench/recovery` on shared AMD EPYC guests, one run each unless a range is given.

## One slow gateway

With one of eight relays at 10%, the expected loss was its share of the rate. The other relays absorbed nearly all of that.
But the job, planned at 31.0 s, took 50.8 s: after the last chunk had left the source, it waited about 17 s for the slow
relay's buffer. No link was slow as a whole, so nothing was replanned.

A gateway that sends under 35% of its region's median for two 1.5 s windows is now drained and replaced. After 1 s it is
stopped, if the plan's slack pays for resending its chunks from the previous hop. A job planned at 25.8 s then took 30.4 s
on a busier machine, and resent 5.3 MB. Waiting for the drain was rejected without a trial: the gateway occupies its
replacement's VM when the region is at its limit. Replacements in one region are 10 s apart, doubling each time.

## A slow relay region

Slow links were already replanned. If all planned links of a relay region are slow, its other links are now assumed to
be as slow, so that successive plans do not try them one by one. Only a simulation tests that; no gain was measured.

Stopping the region's gateways after 1 s, like a single slow one, resent 42 MB and held the job near 85% of its plan for
about 6 s. It reached 90.5-92.3% of the new optimum in three runs. Those gateways occupy no needed VM, so they now drain
until the job is 3 s from its end. docs/performance.md has the present figures.

## A link that stays cut

A job that paused for a cut link, and was resumed on the cap that it asked for, lost that cap in three ways.

| Cause | Change |
|---|---|
| Resuming forgot the exclusion, and filled the buffers in front of the cut again | Exclusions are kept, unless no plan fits with them |
| After 20 s the link was tried again with real chunks | Gateways keep dialing it, and it stays excluded while they fail |
| The estimate counted bytes that only one destination had received | It counts the least of the destinations, and adds 10% |

The last cause was found by reading the code, and its two changes were not tested separately.
Detecting a cut under a tight cap took up to 10 s instead of the expected 5.5 s. [tight-cap.md](tight-cap.md) has the reason.

## A 5% margin at scale 1

Three VMs cost $0.0013 per second, so the margin of a 2 GB job pays for about 14 s in all, prepaid leases included. Runs
that took up to 9.2 s finished. Two runs that stalled, each the first on a new VM, paused under the cap. [tight-cap.md](tight-cap.md) continues this.

## Connections on a slow link

The connection count was the planned rate over the profile's rate per connection. After a replan for a slow link, that
left few connections although each was as slow as the link: 3 MB/s arrived on links of 2 x 50 MB/s. The count now assumes that
a connection has slowed like its link. A link whose connections are still fast then has as many as before it slowed.
