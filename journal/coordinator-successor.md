# A successor for the rented coordinator

## Problem

The rented coordinator is the default deployment. Its loss paused the job, even with `cp` attached, and so did the end of its VM after at most
23 hours and the expiry of its credentials. 1 PB takes 30 to 160 hours. After a loss, nothing deleted the Akamai VMs or posted an event until a command ran.

A rebuild from the spend marks is safe but expensive. Gateways prepay final leases of up to 6 hours, all of which it forfeits, and it lists again.

## Options

| Option | Result |
|---|---|
| Only the attached command rents another coordinator | Built, as the fallback when both VMs are lost. It needs a machine that is awake. With two gateways, the job of the tests spends $2.82 instead of $0.40 |
| Three coordinators with Raft | Not built. A third VM, and membership changes at each end of a VM, for a group whose member addresses are fixed |
| A standby that restores a periodic archive | Not built. Each archive is older than the newest mark, so every takeover is a rebuild |
| A lease in the work store as the fence | Not built. The coordinator would stop during each outage of that store, just when it has to release VMs, and safety would rest on clocks |
| Deleting the old VM as the only fence | Not built. A successor would wait out an outage of the provider's API |
| **A standby that acknowledges every commit, with the work store as the witness** | Chosen |

## Design

**Fence.** A commit returns once the standby has it. If their connection fails, each end tries to create the same file, `successions/STANDBY`, with
`dismissed` or `promoted`. The winner continues. A coordinator that loses commits nothing more, and every grant, launch, deletion of an orphan and reply
to a command follows a commit. So one that wakes only deletes itself, or a VM that asks for that after a failed boot, and an acknowledged pause is in the successor's state. Nothing is asked of the work
store while the pair is healthy. The final save follows no commit, so the coordinator announces it, and a successor that has heard that deletes its VM first.

**One mechanism.** A planned handover only asks the standby to propose its promotion. The coordinator leads until that is recorded, so an outage of the work store
delays a handover instead of breaking it. To the gateways, both are a change of leader: a directive has told them the standby's address.

**Exact state.** A new leader normally charges the whole lease of each gateway that does not confirm its records, because they may be a restored backup.
A successor knows that they are not. In the simulator, the loss of the coordinator with all gateways counts $6.68 above the bill instead of $13.64; the rest is their unreported grants.

**Payment.** A standby is rented only after a job's bill has it, so the mark covers it. A job that could no longer finish does not pay, unless it needs the
time. The first standby lasts half as long as its coordinator, which halves its cost for a short job. After that the two end at different times, so a successor
is ready long before it is needed. The unused time of a deleted VM pays for the next, so a crash loop costs the time that it takes, and not 1% of the cap per crash.

**Credentials.** The standby gets the same handoff as the first coordinator, to a key that its console shows. Renewed and delegated credentials follow on the mirror's connection,
and stay in memory. An attached command looks for newer ones during their last 30 minutes. The pause moved from 10 to 4 minutes before an expiry, because
the providers' tools are expected to return a cached token until about 5 minutes before it. That was not tried against them.

## Wrong guesses

- Renewal by a handover to a VM with fresh credentials looked like one mechanism fewer. With 15-minute sessions it would boot a VM every few minutes, inside that 5-minute window.
  The stores already reload their credentials after a denial, so only two drivers had to read theirs for each request.
- A successor that inherits a gateway which its predecessor had just deleted could never confirm that stop, because no listing shows the VM. It would have waited 5 minutes and forfeited the lease.
  A new leader now tells the provisioner the region of each restored gateway.
- An attached command would have undone `cleanup --force`, and a `job pause` of a lost job, which wrote nothing. Both now leave a record.

## Results

`go test ./test/cloud -run 'AfterAFault|Outlasts' -all-faults -boot 30s`: 3 MB to one bucket, a cap of $20, and boots of 33 s, so three boots are 99 s. One run per cell, on 24
cores with a load of about 150. All 42 runs with a fault ended `done`, with equal copies, the invoice below the spend, and no VM left. The figures are the seconds by which `done` came later than without a fault, attached / detached.

| Phase | Killed | Frozen | Cut off | Spend, $0.42 without a fault |
|---|---|---|---|---|
| Submit, before a standby exists | 94 / 58 | **111 / 113** | **118 / 118** | $2.94-2.98 |
| First boots, before a standby exists | 41 / 38 | **107 / 106** | **116** / 73 | $2.92-2.97 |
| Listing | 0 / 0 | 19 / 18 | 7 / 7 | $0.44-0.48 |
| Copy | 0 / 0 | 5 / 5 | 0 / 0 | $0.44-0.47 |
| Finish | 0 / 0 | 12 / 12 | 9 / 9 | $0.41-0.45 |
| Release of the gateways | 0 / 0 | 11 / 10 | 11 / 8 | $0.41-0.46 |
| Saving the state: time until no VM is left | 1 / 0 | 13 / 9 | 15 / 9 | $0.42-0.45 |

The bold cells miss the goal of three boots and a listing by up to 19 s. In the first two rows the command takes over. By its timeouts, it needs up to 55 s to tell a hung coordinator from an unreachable one,
and then boots a coordinator and the gateways in turn. Shorter timeouts would delete a healthy coordinator over a slow connection. Renting both VMs at once would remove that window, and was not built.

The first run of this matrix had six cells above 200 s:

| Cause | Change | Effect on `done` |
|---|---|---|
| A fault within one heartbeat of the standby's readiness left the gateways without its address. All were silent, so the successor waited four boots | The address is announced when the VM is created | 202-210 s to 12-33 s after the fault |
| By the code, `cp` spent 45 s for each location on sending credentials to a silent coordinator | That call waits 2.5 s, and is repeated on the next coordinator | The worst run of that phase, from 209 to 164 s |

With `coordinator_lifetime = 90s`, a job of 268 s had 8 handovers among 11 VMs, without a command, a second listing, a lost gateway or a forfeit. In the logs of another such run, a
successor's term began 0.1 s after its promotion.

A job that had released its gateways during an outage of its source went through a handover, and ended `done` without a command.

The simulated main job commits 51 kB/s, and the first 40 minutes of a job with up to 436 VMs 370 kB/s, both before compression.

## Limits

- Both VMs are in one zone, the first that has capacity. Its loss needs the attached command.
- A successor has no standby for one boot.
- A handover needs the work store. An outage that outlasts both VMs loses the job: at least 11 hours under a cap from $414, but only about 15 minutes at first under the smallest.
- Each term measures idleness anew, so a takeover can delay the release of a waiting job's gateways by a lease. With lifetimes below the lease, they were never released.
- The quote includes only the first two VMs.
- The mirror sends at most 1 MB/s after a burst of 400 MB, which the VMs' price covers. Above that, commits wait.
