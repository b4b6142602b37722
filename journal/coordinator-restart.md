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

The price is availability. After two coordinators have stopped, two are not enough to start again (but see below), and a rejoin copies
the whole state. A coordinator that is still running keeps its vote, so two survivors do recover from a partition.

## Restarting without a coordinator that is gone

With C gone for good, a plain restart of B stopped the cluster until an operator replaced C. A and B cannot tell that
case from the one above, so no rule that looks only at the moment of the restart is safe. The loss must be recorded earlier.

| Option | Result |
|---|---|
| Trust A, which never stopped | Unsafe. A may have lagged while B and C committed. |
| A flag that forces the restart | Not built. Starting an empty replacement already does that. |
| Record each term in the work store, as a witness | Not built. It does not show whether A lagged within a term. |
| The leader removes a voter that has been unreachable for 30 s | Chosen. Each later commit is on both remaining disks, so if both logs name the same two voters, the intact one has every commit. |

The eviction has a price. If C was only cut off, and A dies before C has rejoined, B and C now wait for A; before, they
elected a leader. No design without a witness has both, because {A, B} and {B, C} intersect only in B, whose disk may
be old. A lost machine stays lost for hours and most partitions are short, hence the 30 s.

Three details were needed for safety or liveness.

- A restart by A and B, after which only C joins, leaves B with a log that still names the pair. If A is then rolled
  back, both name it again. So each member durably dissolves the pair before any restart. With that step disabled,
  `TestRollbackDoesNotRestoreAPairThatARestartEnded` lost a confirmed commit.
- A removal counts only if it is committed, and a promotion even if it is not.
- A status query returns once the partner has answered. Waiting 1.5 s for the absent member in each query made the test
  of two restarts take 23 s instead of 11 s; that figure includes the change below.

With the binary, a running job and a follower frozen for over 35 s, killing and restarting the leader or the other follower
interrupted the API for 5.1 and 6.6 s, in one run each on three busy cores. No gateway was lost.

## When to give up a replica

A replica used to stop 4 s after it last saw a leader, if all peers answered. After a longer partition or freeze, that
was true at the moment of the heal, so healthy voters discarded their votes instead of holding an election. In seeds 855
and 916, two did so and the third then waited its own 4 s: 6 s without a leader. The timeout now starts when the peers
answer again, and does not apply if the other voters are idle.

## What went wrong on the way

- etcd's forced restart discards entries after the stored commit index, which lags behind acknowledged commits. The
  whole log is therefore marked committed first. This was found by reading etcd's `bootstrap.go`.
- A forced restart from a learner's log would leave no voter. Only logs in which the member is a voter count, and the
  previous log is kept until the promotion.
- Two members joining at once stalled one of them for 1.5 s, because Raft silently drops a membership change that
  overlaps another. The leader now serializes them.
- Leadership was confirmed with an empty transaction, on the wrong guess that it is a linearizable read. etcd serves it
  locally. The fault harness saw a leader without a quorum answer for about 1.5 s.
- A member that restarts the group starts its election at once instead of waiting for the timeout. etcd compacts the
  replayed log just before it tells Raft that it is applied, and an election in that instant panicked. The independent
  check hit it once; 64 goroutines that request elections hit it in 12 of 12 runs. The election now waits for Raft's own applied index.
- `cluster up` took a killed coordinator that still held its lock as running, and two of three as enough. They waited for the third for good.

## etcd's peer traffic

Link faults must apply between coordinators, but etcd has no dialer option, and peer URLs are shared by all members.
An HTTP proxy variable would also redirect the storage SDKs. A peer URL that is a relative Unix socket path resolves to
each process's own proxy, which forwards over the coordinator's authenticated port. etcd then needs no TCP port.

## Repeated promotions

A restarted coordinator logged up to 112 errors, "can only promote a learner member". A joining member asks every 100 ms until
it has applied its own promotion, and etcd checks such a request only after committing it, so every replay logged them again.
The leader now answers a voter's request without a proposal. Asking only once etcd reports the learner ready was not tried,
because it could delay the promotion. Entries that an earlier release committed are still logged until the log is compacted.
