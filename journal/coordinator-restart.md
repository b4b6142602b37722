# Restarting a coordinator whose disk may be old

## Problem

A grant is committed on coordinators A and B. B is restored from a backup, A is down, and C was lagging. Raft lets B
and C elect a leader that has never seen the grant, and the money is granted twice. B cannot detect this: a restored
disk is a valid disk.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| Option | Why it lost |
|---|---|
| Restart etcd normally | Loses the grant as above |
| Ask the leader for the member's match index, and resume if the log reaches it | A new leader starts with no match index, and a rolled-back vote is not covered. It also needs a second path for the failing case |
| Without a leader, resume the two most recent logs | Their member lists may not contain each other, because every rejoin changes an identity |
| Always rejoin as a new learner; without a leader, wait for all three and restart from the most recent log | Chosen: one path for a clean, old, empty or corrupt disk |

The price is availability. After two coordinators have stopped, two are not enough to start again, and a rejoin copies
the whole state. A coordinator that is still running keeps its vote, so two survivors do recover from a partition.

## What went wrong on the way

- etcd's forced restart discards entries after the stored commit index, which lags behind acknowledged commits. The
  whole log is therefore marked committed first. This was found by reading etcd's `bootstrap.go`.
- A forced restart from a learner's log would leave no voter. Only logs in which the member is a voter count, and the
  previous log is kept until the promotion.
- Two members joining at once stalled one of them for 1.5 s, because Raft silently drops a membership change that
  overlaps another. The leader now serializes them.
- Leadership was confirmed with an empty transaction, on the wrong guess that it is a linearizable read. etcd serves it
  locally. The fault harness saw a leader without a quorum answer for about 1.5 s.

## etcd's peer traffic

Link faults must apply between coordinators, but etcd has no dialer option, and peer URLs are shared by all members.
An HTTP proxy variable would also redirect the storage SDKs. A peer URL that is a relative Unix socket path resolves to
each process's own proxy, which forwards over the coordinator's authenticated port. etcd then needs no TCP port.
