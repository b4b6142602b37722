# The identity of the work store

## Problem

Any directory counted as the work store. A coordinator that started before a mount saw an empty store, and could not tell it from a
new or a lost one. Thirteen bugs came from that, and each fix added an inference: witness files whose birth times reveal a restore,
missing marks, marks that follow a missing mark, gaps in the mark sequence, and a poll for late mounts. Six bugs remained (346, 356,
410, 424, 425 and 434). In the worst, a job was billed $27.06 under a cap of $16.18.

## Options

| Option | Result |
|---|---|
| More inference | Rejected: each of the earlier fixes left a case, and [one proves](bug-356-spend-on-a-mount-point.md) that the inputs are equal if the coordinators must serve |
| Create an identity at `--bootstrap` | Rejected on paper: coordinators that have lost their state bootstrap too, perhaps on the bare mount point |
| An explicit `work-store init` for a directory, and a declared loss | Chosen. It deleted the witnesses, the three mark heuristics and the mount poll |

A bucket cannot be unmounted, so its first leader creates the identity. Later it is treated like a directory: a misspelled URL
must not forfeit every cap. A local cluster's own store is inside its state directory, so there a missing identity means a loss.

## Applying a loss once

The first design was a `lost` flag in the identity file. It would stay set, so each later loss of coordinator state would forfeit the
caps again; clearing it needs every job's new mark to be durable first. Instead the file has the time of the loss, and each job's
records and marks have the loss that their spend accounts for. A job whose value differs forfeits its cap. No step has to be
ordered with another job's, so a crash at any point repeats at most a forfeit that was not recorded.

The same time orders identities. Coordinators accept another identity only if its loss is later than the recorded one, so an old
store that reappears after `--lost` is refused.

## Costs

- A restore is no longer detected. Detection was never complete: a snapshot kept the witnesses.
- An existing directory needs `work-store init` at the upgrade.
- An unmount ends the term, so the gateways run until their leases end instead of being drained.
- Each write to a directory reads the identity first. It replaces a read of the claim. A term in a bucket makes one read for it,
  and none of the requests for witnesses.

## One commit for 50,000 jobs

After a loss of state, the first commit held the records of every job in the work store, and exceeded etcd's 64 MiB. Raising the
limit only moves the failure, so commits are split between jobs at 4 MiB, and the output is released after the last. A finished job
also no longer writes its final mark again. With 50,000 finished jobs, a new job was done 14 s after `cluster up` (one run, on a loaded machine).

## A first mark that was never written

A new leader forfeited the amount of a job's last issued mark even if the work store had none. In a bucket that amount is at least the price of 2,000 marks,
which was the whole cap of a $0.02 job. A store with its identity cannot be hiding the mark, so such a job now forfeits only the requests
that it can have attempted. A crash without gateways after the first mark still forfeits that step.

## Gateways wrote to the mount point

Only the coordinators checked the identity, and only before a write. With the store unmounted for 15 s, a source gateway wrote up to 124 manifests and
records to the mount point in five of five trials, and `history` later showed verified copies as unconfirmed. A read there also passed for a lost manifest.

| Option | Result |
|---|---|
| Wrap the gateway's store as the coordinator's was: read the identity, then write | Rejected: a write is about ten system calls, and an unmount between the check and any of them still lands on the mount point |
| Pin the mount, as for a source or a destination | Rejected: a gateway that starts during the unmount pins the wrong one, and a renamed directory has the same mount |
| Keep a descriptor of the root | Rejected: it blocks `umount`, and does not follow a remount |
| Read the identity through each descriptor of the root, before that descriptor is used | Chosen (`store.RootCheck`). It covers reads and listings too, and such a store never creates its root. It costs four system calls for each open of the root |

A gateway retries the error for 30 s like any transient one, and then reports an outage. It accepts an identity with a later loss, as the coordinators do.
A coordinator ends its term, and a command fails at once. The trial now passes with an empty mount point.
A gateway that starts on a pool host without the mount, after another has found the store, still pauses the job as "not shared", but no longer writes there.
