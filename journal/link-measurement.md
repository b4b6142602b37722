# Measuring links

## Problem

`profile measure` must rent VMs, stay under a cap and report the rate that a job would get.

| Option | Outcome |
|---|---|
| A separate iperf-like protocol with its own budget | Not built: a second ledger and provisioning path, and it would measure another transport |
| Ordinary jobs on synthetic stores | Not built: they are paced at the profile's rate, which is the unknown, and need a directory at the destination |
| One probe job per link, with generated chunks that the receiver discards | Chosen. The ledger, leases and transport are the job's own |

One job per link rents two VMs per link, so a provider's minimum billing is paid for each.

## Estimating the rate

20 links among five regions of the measured 40-region profile at scale 0.01, one run each, on a machine with a load
average near 200. Figures are the measured rate over the emulator's.

| Sender | Lowest | Median | Highest |
|---|---|---|---|
| Everything in flight at once | 0.89 | 0.998 | 1.54 |
| Window that grows until latency doubles | 0.68 | 0.983 | 1.02 |
| The same, on later code at a load average of 75 | 0.91 | 0.992 | 1.04 |

The first guess was that a full queue gives the steadiest flow. The connections are sized for the VM's limit, so on a
slow link dozens of chunks shared them and completed in a burst; the slowest link read 54% too high.

## Observed rates

A job records the links that it found slow. The next job from the same source region starts with those rates and
probes them upward. Writing them into the profile was rejected, because one bad hour would then stay forever. A job is
never refused because of an inherited rate.
