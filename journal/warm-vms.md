# Warm VMs

## Problem

Each job booted its own VMs and paid their minimum billing. A job of 10 GB sends for 11 s after a boot of 60 s, so a queue of them used a tenth of the quota's bandwidth.

## Design

A source or destination gateway that has sent its final report *offers* its VM for 5 s, if a queued job needs that region. The allocator counts an offered VM as free.
The next job to start a gateway there opens an ordinary account, and its launch names the previous gateway. The provisioner ends that one and starts a new process with the
new job's certificate. The previous ID then names no VM, so the two jobs' starts and stops are safe in any order, and nothing about an offer is stored.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who pays for an idle VM | The job that releases it, within its lease, for 5 s at most | A cluster account, which no cap covers |
| Minimum billing | The first job pays it, and later ones pay what they add | A minimum for each job, which would be far above the invoice |
| The boundary | The new account opens before the call, and the old one closes after it | One agreed instant. A job's spend could then fall. The overlap is one call, as for any start |
| Several jobs in one process | No | Keys, meters and fences are per process |
| Relays | Never passed on | They are untrusted, and the next gateway may get store credentials |
| Finding the VM at a provider | The gateway's ID is the VM's name and a suffix | A table in the provisioner, which a new leader lacks. It could then not stop the VM, and would forfeit its lease |
| A cloud's fixed termination time | The next job reserves all of it, if a quarter of the usual lease remains | Extending it, which not every provider allows |

Hourly billing and account-wide quotas turn the handover off. So does a host pool, which has no boots.

## What went wrong

- A job that was canceled between accepting a VM and launching on it left that VM counted as free for 15 s, and the next start exceeded the quota. One of 200 seeds of random jobs found it.
- A finishing job releases its source VM a second before the others. Its slot is now kept from the running jobs' surplus, or the next job would lack one of its three.

## Results

`bench/jobload/uneven_jobs.py` runs the 400 uneven jobs.

`go run ./bench/manyjobs`, with jobs of 10 GB, listings and checks of 20 requests at 50 ms, and 1 s to start a process:

| Jobs | Handover | Jobs per hour | Spend over invoice |
|---|---|---|---|
| 120 | Off | 371 | 1.000 |
| 400 | On | 1,468 | 1.001 |
| 1,000 | On | 1,522 | 1.008 |

The first boot is 6% of the run of 400. Each later job takes 18 s on its slot: 11 s of transfer at the 7.3 Gbps of one VM per region, and 7 s to start, list, drain and check.
Overlapping one job's check with the next one's transfer would need two jobs on a VM.

On real processes, 400 jobs of 0.1 to 500 MB ran with eight VMs of 0.1 Gbps per region and 45 s boots. A gateway was killed every 30 s, and the leader every 150 s.
Both builds ran once, at the same time, on cores with other load.

| Build | Done | Jobs per hour | Median from submit to done | VMs | Spend | Invoice |
|---|---|---|---|---|---|---|
| `b480bf6a`, stopped after 40 minutes | 316 | 474 | 1,597 s | 1,042 | $1.201 | $1.163 |
| With the allocator and the handover | 400 | 3,767 | 124 s | 35 | $1.143 | $1.127 |

No job's invoice exceeded its spend. The last job took 140 s longer than all others, because every kill then struck it.

With no boot time, the handover lowers the cost of a 2 MB job from $0.103 to $0.003-0.005.

## Limits

- If the leader changes while a VM is offered, its job pays the whole lease, as for any VM that was stopping. The next job may pay for some of the same time.
- Only a queued job gets a VM. A client that submits its next job after the last has ended gets none.
- The cloud path has run only against the fake providers.
