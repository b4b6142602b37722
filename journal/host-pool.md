# Separate machines: the pool, shared stores and real packets

Current figures and the test bed are in docs/performance.md.

## Who knows what a host runs

A leader change must not lose running gateways, and two leaders must not start two gateways on one host.

| Option | Assessment |
|---|---|
| Store hosts and assignments in etcd | Not built. The record can be outdated too, so the host must still check each launch |
| Hosts connect to the leader only | Not built. A new leader could not list gateways until every host had found it |
| **Hosts stream their state to all coordinators and refuse a launch while busy** | Nothing is stored, and a new leader's view is already complete |

Two coordinators that race 24 launches for 6 hosts start exactly 6. A stop is confirmed only by the host's own
report, so a host that is cut off is charged to the end of its lease. A restarted host cannot
confirm the stop of its predecessor's gateway either.

Wrong guess: that such a gateway holds its share of the limit for only 5 s. The wait grew with the profile's boot time, so after
a power loss the source's only host was idle for 67 s. A lost gateway that no host lists now occupies none of the connected hosts.
With a boot time of 2 minutes, the test of a restarted host took 141 s before, and takes 16 s. The price is that a fenced gateway on a host that is
cut off can run beside `max_vms` others until its lease ends, which is [still open](bug-137-cut-off-host-exceeds-quota.md). Two options were not built. Adding lost hosts to the count would let
plans use them, and a stop that the restarted host confirms would not help if the host stays down.

Without a host count, the coordinator learns a region's size from failed starts, one replan for each region and
again every 30 s. The pool therefore reports its counts, and the first plan fits them.

Wrong guess: that it was enough to lift the 30 s limit when a region's count rose. After a partition healed, hosts
returned with their orphaned gateways still running, starts failed until those were stopped, and the job ran on 3 of 7
hosts of that region (plan 150 instead of 196 Mbit/s) for 30 s. Starts on reported hosts are now retried for 3 s before
a limit applies. That change was tested in simulation only.

## Stores that are not shared

Destination gateways are stateless, so with two disks behind one path, each commits a part of the objects. Counting
receipt files at the end does not prove anything: one gateway may write the receipts of objects that another committed.

| Option | Assessment |
|---|---|
| List the destination again at the end | Not built. It costs a second listing, and finds the error after the egress is paid |
| A permanent ID in each store | Not built. Disks cloned from one image would agree |
| Each gateway leaves a file that the finishing gateway must see | Not built. Also late, and a gateway may die between its first write and its report |
| **A random ID per job, which the leader pins before a gateway may use the store** | One control round trip per store and job. No object reaches the wrong disk |

The comparison also reads the destination, so the ID is written before admission, and a refused job leaves it behind.
A local cluster shares its stores by construction and skips the check.

## A healed partition stopped the leader for 15 s

On 21 machines, one follower was cut off for 20 s. Within a second of the heal the leader stopped committing; the other
follower lost it, the group restarted, and the next term began after 15 s. Two gateways did not report to the new term
within 5 s and were replaced; why was not established in that run; [finding-the-leader.md](finding-the-leader.md) reproduces the symptom. No data was lost.

A second run with a 17 s partition stalled too, and a goroutine dump gave the cause. The returning follower asked to
rejoin, and etcd's `RemovePeer` waited for the old identity's stream writers. Those were blocked in an HTTP/2 flush on the
dead connection. etcd's own listener has write timeouts, but our server, which carries its streams, had none.

Writes to members now time out after 2 s, both on the socket and on HTTP/2 flow control. In one further run with a 20 s
partition, the term continued and the leader replanned 0.7 s after the heal.

## Packet overhead

One connection at MTU 1500 is metered 10.0-10.6% above its payload at up to 1% loss (spend-meter.md). Whole jobs on
separate machines spent 9.9-10.1% above the bare plan with 1 to 4 relays, 12.4% with 8 and 10.9% with 16. With a reserve
of 12%, a 200 MB job in network namespaces spends 0.99 of the smallest accepted cap without loss, and 1.00 at 1% loss.
At 5% loss it spends 1.17-1.20 of it, far more than the 4% that one connection adds; the excess was not broken down.

The first whole-job test failed in one of nine 200 MB runs, with 797 bytes sent against a ledger of zero. It took that
sample before the job had a gateway, so it saw only the pool's own traffic, which belongs to no job. The test now requires
that no gateway runs while the ledger is zero, and still counts those bytes against the job in every later sample.

## Join faults on `c4617ce`

The two tests of `test/deployment/join_test.go` put a proxy between a real host and a real coordinator. With that release's binary, the host of another
version joins, and after the late request the job never leaves `listing`.
