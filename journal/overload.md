# Overload is not death, and our own queues are not a slow link

## Problem

On 256 single-core machines, b480bf6a declared 46 healthy gateways lost, separated a healthy destination and cut its fleet to 73 VMs. On 56 larger
machines whose profile stated three times what they carry, a job began at 21.5 Gbps of the 22 that `iperf3` reached. The controller then drove it
down to 10 and 4, with over 100 plans and 94 gateway starts.

## Liveness

The test bed was one network namespace per gateway, with `tbf` at 25 Mbit/s in both directions, and 128 gateways on four cores. Each gateway still had
96 peers, so the bed is far harsher than the machines: it delivered almost nothing. One run each.

| Build | Run, s | Lost | Suspected | Control streams lost |
|---|---|---|---|---|
| Before | 90 | 65 | 128 | 90 |
| A silent stream is kept until a leader answers on another; timeouts grow after late reports | 60 | 14 | 108 | 21 |
| With keepalives, and directives that are read ahead | 60, twice | 18; 9 | 33; 25 | 0 |

Wrong guess: that handshakes and topologies had used up the control allowance, so that the meter blocked the report which would ask for money. Every
gateway that lost its stream had a positive balance.

Timing the report loop gave the cause. In reports that were over 2 s late, the timer took 0.5-1.1 s and the write mostly under 1 ms, but building the report took
1-11 s. It needs four locks of the data plane, and each handover of a lock waits for a turn in Go's run queue. Directives waited for the same locks.
After 2 s without one, the gateway closed its connection, and then had 2 s for a handshake that needs several such turns.

| Question | Chosen | Rejected |
|---|---|---|
| The report waits for locks | An empty keepalive every 450 ms meanwhile. It counts for 30 s, so a deadlocked gateway is still replaced | Counters without locks: every package of the data plane would change. The kernel's TCP acknowledgements: a frozen process sends them too |
| No directive for 2 s | Search on new connections, and keep the stream until one reaches a leader, or for 10 s | A longer timeout alone, which delays every leader change |
| Directives wait for locks | A queue. The lease is extended ahead of it: seven of the nine losses of the last run were leases that had been extended in that queue | |
| When silence means death | 15 s later while two or more reports were recently late. Death makes no report late, so a quiet fleet reacts as fast as before | A timeout from each gateway's own gaps: the first long gap has no history, and one freeze would set it |

## One factor for a common shortfall

The counters of the 56 machines showed every link at 20-40% of its plan, waiting for 0-100% of each second at random, and relays that waited for their CPUs.
No port ever had all of its links saturated in two windows, so the estimator blamed whichever link had. Every untested link and VM then looked three
times as fast. The plan sent chunks through the eastern destination and back to a relay, and released half of that destination's VMs, which were the limit.

| Option | Result |
|---|---|
| Ignore drops while an end lacks CPU time | Built first. The destinations were the limit without reporting a CPU wait, and drops to under a quarter still became outages |
| Lower each port to what it carries | Not built. Noise raises one port above the others, and the plan then releases its VMs. Untested links still look fast |
| Return to the plan with the best measured rate | Not built. It must first try the worse plans, and cannot tell them from a fault |
| **Scale the whole profile by delivered over planned** | The scaled problem has the same solution, so routes and VMs stay. A link is blamed only below 30% of what the job's mean would give it |

`Network.VMTrafficRate` teaches the simulator this limit and its noise. Without the factor, the simulated job reports a slow link every few seconds, as the real one did.
With it, the job plans once more, starts no VM, and stays at 85-100% of what its source VMs send. It does not find the region whose VMs are the limit, so it rents no
more there. A shortfall with a saturated link on every route still goes to the links, their ports and the trial of more receivers.

## Shedding

A fleet that has shrunk to fit low estimates confirms them: its remaining VMs cannot carry more. Whatever the cause, VMs are now released late.

| Rule | Reason |
|---|---|
| Surplus VMs stay for 30 s after the planned rate falls by 12%; under a loose cap, until they have cost 0.5% of the job | With instant boots, a fault was persistent after 4 s, before the connections had settled |
| A loose cap then keeps 1.5 times the required VMs, and lets routes reach the best rate seen | The recovery needs room to show |
| An estimate below half of the profile returns to it after carrying 1.3 times its limit | Otherwise a link at 10% needs eight boots |
| No destination is separated for slow links unless another has a link that is not known to be slow | With both slow, a simulated job separated them in turn, three times a minute |
| That separation waits 30 s longer during congestion, late reports or the first ramp | Multicast hides the second slow link behind the first |

## A slow link mistaken for slow VMs

A trial with more receivers compared its best window with one earlier window, which can be almost empty when a chunk takes several seconds. Both rates are now
means over at least three windows and four chunks per sender. A simulated ramp showed a second cause: senders that joined with the receivers also raised the rate, so the slow links must also gain per sender. The rules above also end the state that such a mistake left.

## A gateway without CPU time, and an isolated relay region

A gateway at 5% of its CPU was never replaced, for three reasons. Only a gateway that waited for a link counted as needed. Its wait for the CPU was counted in
ticks, most of which it missed. And each window without its report reset its record. Missed ticks now count as CPU time, a wait far above the region's median
makes a slow gateway a straggler, and its record outlasts late reports.

Silent relays were replaced in their own region, one at a time and with growing timeouts, until three had failed. Cuts waited four boots, like any link fault.
A relay region is now left after half a boot if all of its gateways are silent or all of its links are cut, so its successor works within two. A limit of 30 s on its VMs,
as after failed starts, was not reused: it ends before the successor has booted. One VM stays as a probe instead, and its first report ends the isolation.
