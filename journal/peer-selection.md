# Which gateways exchange chunks

## Problem

Every gateway had a session with every gateway of the next region, and every topology named the whole fleet. With 63 gateways in each of
four regions, on separate machines, a job reached 13-24% of `iperf3` and lost 46 healthy gateways. On one machine, 320 gateways needed
twelve times the CPU time per byte of 32.

Limiting the data sessions is not enough. A destination acknowledges to the source, a source asks the possible holders after a loss, and
a part's pieces must meet at one gateway. With independent choices at each hop, three hops of five peers again reach the whole region.

## Design

A job has one ring of 64 *slots*. The gateways of each region cover it in overlapping arcs, three deep. Gateways that share a slot are
*neighbors*. A chunk keeps to the slots that all its holders share, so acknowledgements, queries and resends also stay among neighbors.
A fleet of up to eight gateways per region remains a mesh.

- An arc is inversely proportional to the size of its region, so one gateway that faces 60 has all of them as neighbors.
- Arcs overlap, so credit moves load along the ring from slow VMs to fast ones. The coordinator needs no rates for that.
- After a join or a loss the arcs are equal again. Ranks in golden-ratio order keep those moves short, and a replacement takes over the lost arc.
- A gateway keeps a former slot for two to four minutes. A holder of a chunk therefore stays known, and no hop to a survivor is paid again.
- A gateway's topology has only its neighbors, and arrives as numbered deltas, with a full copy after a gap.

## Options

The commit "topology: add cells, consistent hashing and a mesh as ways of choosing peers" has them all.

| Way | Slots of a gateway |
|---|---|
| Arcs, 2 to 4 deep | As above |
| Cells | Disjoint groups of four gateways per region, formed again after each change |
| Consistent hashing | The slots to which its fixed position is among the three nearest, so a loss moves only the lost gateway's slots |

`TestCompareSelections` solves the maximum flow through four regions of 63 VMs, in percent of the slowest region. Rates are uniform between
1 and 2, a quarter of each region is lost, and the figures are means of ten seeds. A mesh has 100% and 63 neighbors.

| Way | Most neighbors per link | Uneven VMs | After the loss, before a new topology | After it | Most neighbors then; with former ones |
|---|---|---|---|---|---|
| Arcs, 2 deep | 3 | 99.4 | 74.2 | 99.5 | 3; 6.9 |
| **Arcs, 3 deep** | 5 | 100 | 87.1 | 100 | 5; 8.7 |
| Arcs, 4 deep | 7 | 100 | 92.9 | 100 | 7; 10.4 |
| Cells | 5 | 92.5 | 71.0 | 92.7 | 4; 11.5 |
| Consistent hashing | 5 | 99.9 | 84.9 | 96.1 | 7.4; 7.4 |

`TestChosenFleet` runs the real coordinator and gateways in virtual time. With 16 VMs per region, the same rates and the same loss, two seeds gave:

| Way | Percent of 75% of the rate, from 12 s after the loss | Resent, percent of the job |
|---|---|---|
| **Arcs, 3 deep** | 91.4, 97.5 | 5.7, 8.5 |
| Cells | 89.3, 96.3 | 6.8, 6.7 |
| Consistent hashing | 91.4, 96.4 | 8.0, 8.1 |

The seed matters more than the way, because it decides whether fast or slow VMs are lost. Four cells are too few to show their weakness: each cell
runs at the rate of its slowest region, and cannot lend the rest. Consistent hashing changes the fewest sessions, but leaves the holes of a loss uneven.
A fourth layer helps only in the seconds before the coordinator reacts, and costs two more sessions per link all the time.

A random graph of fixed degree was not built. It balances well, but gives the pieces of a part no common target, and a source no small set of possible holders.

## Results

| Test | Before | After |
|---|---|---|
| 252 separate machines, steady, of `iperf3`; with whole parts still | 13-24%, 46 gateways lost | 73%, none lost |
| Directive bytes per gateway for a start and a loss, simulated, at 16 and 64 VMs per region | | 11.7 and 11.2 kB |

On 12 cores of one loaded machine, 10 GB went through pool hosts at a planned 1.5 Gbps per region. Each row is one run.

| Hosts per region | CPU-s/GB of all gateways | Most descriptors | Most MiB |
|---|---|---|---|
| 8 | 19.3 | 207 | 400 |
| 80, with neighbors and whole parts | 79-95 | 205-274 | 160-190 |
| 80, with [pieces](pieces.md#messages-per-piece) too | 57.2 | 158 | 190 |

The goal was 1.5 times the figures of 8 hosts. **CPU time misses it, at 3.0 times.** A gateway's work no longer grows with the fleet, but ten times as many
each move a tenth of the bytes, 2.3 MB/s, and use about 3% of a core. A third of that is the Go scheduler: the process sleeps after almost every
event, as in [a slow local cluster](low-rate-cpu.md). The rest is spread over two 50 ms tickers, heartbeats, reports and control frames.
The goal needs about 1.5%, and so timers that run only when they are due.

On an idle 32-core VM, once each, `69726324` took 16.8 CPU-s per GB, 152 descriptors and 406 MiB with 8 hosts per region, and 37.1, 259 and 234 with 80.
That is 2.2, 1.7 and 0.6 times. The steady rates were 8.4 and 5.8 Gbps, and both copies were right.

In virtual time, one source VM fills 20 relays and 20 destination VMs to 98%. One with 30 had reached 52%, until its buffer held a part per target.
30 VMs that send to one per destination get 90%, and 30 through one relay 94%.

## Limits

- Beyond about 100 gateways in a region, arcs no longer shrink in proportion: 250 have up to 12 neighbors per link.
- Fences are never dropped, so each surviving destination gateway writes one for every lost gateway of its region.
- The simulator gives a source all the receivers of its region. The maximum flow above is why: only the seconds before a new topology differ.
