# The cause of a gateway's end

## Problem

A panic ([bug 501](bug-501-wildcard-sentinel.md)) looked like a preemption: "its VM is no longer running". The job rented 44 VMs in two minutes, and would have
waited for six hours. A report that the leader could not read left no trace at all.

## Rule

No failure is silent, and only what may end by itself is waited out. A crash, an exit with an error and a rejected report are *faults*: the next gateway is likely to repeat them.
A kill, a preemption and an ended lease are not.

## Who reports a crash

| Option | Outcome |
|---|---|
| `recover` in each task | Not built: a task starts hundreds of goroutines, and a fatal error cannot be recovered |
| A monitor process on `debug.SetCrashOutput` | Not built: it doubles the processes of every fleet, for a rare event |
| Each provisioner returns exit causes | Not built: three protocols would change |
| **The gateway's parent reads its standard error, and sends one report with the gateway's credentials** | One field, and one function for the local cloud, a pool's host and the boot script. The `command` provisioner has no such parent |

The report precedes the end of the VM, so the provider's listing cannot name another cause first.

## When the job pauses

It takes three faults in one endpoint region, each of a gateway that started after the previous one ended, with no finished task or listing batch in between.

- Delivered bytes are no progress here. The new holder of a segment reports its bytes again, so one object that causes a panic would end the series each time.
- The series must last four boots and 13 s, the time in which the job separates a destination. The healthy partners then finish first.
- A relay is untrusted, so it cannot pause a job. Plans already avoid a region whose relays fail.
- The causes need not be equal, because a panic's text may hold an address or a key.

With the panic of bug 501 put back, a job on the local cloud, whose VMs boot at once, paused after 19 s and 19 gateways. Its reason named the panic and `split.FindPredecessor`.

## Remaining

The kernel's kill for lack of memory leaves no message, so it counts as a kill. A new leader starts the series again.

## Tests

`TestRepeatedFaultsPauseTheJobWithTheirCause`, `TestCrashesPauseAJobWhoseTasksStartButNeverFinish`, `TestOtherLossesDoNotPauseTheJob` and `TestJobNamesWhyAReportWasRejected`.
With real processes: `TestJobNamesTheCrashOfAGatewayAndContinues`, `TestHostReportsTheCrashOfItsGateway` and `TestBootScriptReportsTheCrashOfItsGateway`.
