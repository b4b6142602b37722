# Independent check of progress, and of options in combination

The [earlier checks](independent-check.md) had instant boots, and resumed every paused job without asking why it had
paused. This one adds scenarios that must finish without a pause, and a model of weekly jobs that combines options.
A model that wrote none of the features did the check, and made the fixes of findings 3, 5, 8 and 9. All runs were on one 32-core
machine with a load of 30 to 300 from other work. Nothing ran on separate machines or with a power loss.

## New scenarios

| Scenario | What it adds |
|---|---|
| Stated caps, with 45 s boots and with buckets | The cap of a refusal, and that of a pause, finish the job without a further pause |
| Replacements that boot | One node of each role dies. A loose cap never pauses, and the lowest accepted cap holds |
| Reuse | Duplicates and files that differ in one byte swap their keys each week, while nodes die |
| Transcoding | Truncated, spliced and bit-flipped FASTQ and BAM under `--compress max`, with corrupted links and kills |
| Separation | The healthy destination gets its marker while the other is cut off, and the source and the leader die |
| Budget and webhook | Every command that rents VMs, after all coordinator state is lost; each notification is first rejected |
| Random weeks | Moves, edits with equal size and time, partners' edits, `--delete`, filters, sentinels, cuts, pauses and cancels, against a model of the manual |

## Findings

| | Symptom | Found by | Cause and fix |
|---|---|---|---|
| 1 | After a leader change, a job hung and paid for its VMs until its cap was gone | 4 of the first 600 new simulated seeds | A job that lists or finishes has no plan, so nothing made the new leader publish a topology, and tasks wait for one. Fixed |
| 2 | With `--publish-last` and one destination cut off, the job separated and rejoined it every 9 s, and never paused | Random weeks, seeds 20601 and 20602 | The catch-up began before the healthy destination was complete, and each separation counted as progress. Fixed |
| 3 | A sentinel that the source no longer had was deleted without `--delete`, and the job failed | Random weeks, seed 20603 | Its absent key was withdrawn and published like a listed one. Fixed |
| 4 | `--delete` from a source with only an empty `lost+found` removed the whole copy | Careless use | The guard against an empty source counted directories. Fixed |
| 5 | A 5 s job at 1.05 times its lowest cap paused 0.2 MB before its end | The packet-loss test under load | See below |
| 6 | A bucket job paused four times under its stated caps | Stated caps, seed 20102 | Three quarters of the queued 8 MiB parts counted as paid, and that slack rented more VMs. Fixed |
| 7 | With a 45 s boot, `--deadline 110s` was admitted on a plan of 111 s and took 112 s; a floor was missed by 6% | Six jobs without faults | See below |
| 8 | A job on a healthy network fell from 10 to 0.03 Gbps, and stayed there | Simulated seeds 2000237, 2001572 and 2001902 | With three source VMs it reached a third of each plan, as if only one had work. That counted as the source's limit, which lowered the plan. A limit is now lowered only if its endpoint waits |
| 9 | A separated destination's verified count fell to zero | Real seed 21218, in 3 of 3 repeats | A listing that omits the destination had no counts for it. Fixed; 0 of 3 |

The simulator's `-seeds` always started at zero, so a larger run mostly repeated the schedules that the controller had been
tuned on. `-first-seed` found the first defect within a minute. Forty real schedules on the same commit did not.

### The pause before the end

A trace showed one solve, 1.3 s into the job, that moved to dearer routes with all of the slack. It counted 1.2 MB in flight
as paid, of which about 0.3 MB was, and assumed 4.6% of overhead where 6% was billed.

| Change | Pauses in 48 runs |
|---|---|
| None | 16 |
| Count at most a tenth of the unsent bytes as paid. This guess was wrong: the bound does not bind when the slack is spent | 11 |
| Later plans leave 300 ms of spend unspent | 0 |

The first two ran side by side, and the third afterwards, with half as many jobs at once. The margin is 0.003% of a 2.8 h job.

### The deadline with slow boots

The first guess was only the second of start-up that the plan counted and the admission did not. A sweep of deadlines in the simulator
(280 GB, 45 s boots, a fastest plan of 148.4 s) showed a larger cause. A plan's rate is limited to what is worth booting VMs for, and that limit
also applied to VMs that were running. So in its last half boot a job shed its fleet every 3 s, from 40 down to 7 Gbps.

| Deadline | Before | Now |
|---|---|---|
| 148 s, 150 s | Admitted; 162 s | Refused, because admission leaves 4 s for start-up and the last commits |
| 154 s | 162 s | 144 s |
| 164 s | 164.1 s | 150 s |

With a deadline of 153 s the job cost $50.80 instead of $50.58, and with one of 165 s $48.83 instead of $49.31.

### A derived cap that a rollback undid

A job without `--max-cost` that is refused reports its spend as its cap. Three simulated schedules passed that figure, for two reasons.

| Seeds | Cause and fix |
|---|---|
| 2001950 and 3000845, with a billed work store | The work store was read-only, so no mark held the refusal, and a rollback revived the job. A derived cap is now reported once a mark records it, and the status waits up to 5 s for that |
| 3000693, with slow boots | Not a revival, as first thought. The old records withheld money for an older, higher mark, and the rollback forfeited it |

### A hang without a known reason

Pausing after `--retry-for` without progress was rejected on paper: a listing or a last check can work for hours and report none.
A job now pauses if no gateway starts a store request or receives data either. One store call can take minutes, so by default that takes at least 15 minutes.

### Left as it is

- The required cost omits an object that has failed, although a later listing quotes it again. The job can then pause once more.

## Final pass, on a74da9a

| Set | Seeds | Passed |
|---|---|---|
| Audit, with 45 s boots and the upgrade from c4617ce | 21001 | 38 of 38 tests |
| Real schedules: 190 plain, 30 with a separation, 20 with boots of up to 45 s, 30 with reuse, 30 with deletions | 21001-21300 | 299 of 300 |
| Simulated schedules, in five variants | 2000000-2001999 | 9,996 of 10,000 |

Findings 8 and 9 were fixed afterwards. Only the 2,000 schedules with an early fleet and seed 21218 were then repeated, and they pass.
c4617ce's documented local commands run, and all of its commands and flags still exist.

## Changed tests

| Test | Verdict |
|---|---|
| Packet loss | Weaker: only a coordinator with `--packet-overhead 0.12` met loss. Restored: the default also runs at 1% and 5%, with the same amounts as before |
| Released fixtures | Stronger in using a real Raft log, but the check for unknown fields was gone. Restored; three fields of the old plan are reserved. The check that the fixture holds a lost range is still gone |
| Dominant objects go first | The move to `segments` lost the distinction of buckets and directories. Restored |
| An unreachable destination pauses | As strict. The limit follows the new default, and is now two-sided |
| A pause does not wait for undeliverable chunks | As strict. `RetryForSeconds` is 5 and the limits are unchanged |
| The required cost omits what the drain delivers | As strict. A lowered cap causes the pause, and all assertions are unchanged |
| A job above its cap is refused | As strict. With equal files the job would no longer be above its cap |
| Sentinels in `test/faults` | The exemptions apply only to keys of the new schedules, which have their own rule |
| A sentinel is published last (`e2e`) | Racy, because a sentinel in a subdirectory no longer waits for the others. It now uses one in the root |
| Simulator | The rewrite keeps every invariant |
| The audit's own checks | Three now follow documented changes: a superseded sentinel may be absent, a separated destination may lag behind a sentinel, and an object deleted during a pause fails by name |

`TestInjectedViolationsAreDetected` once missed its violation of `done`. It damaged objects while the job ran, and the job can
repair them. A 12 s outage of the emulator and the removal of another key did not reproduce that. Losing a segment's result
after its receipt was written did, twice in two runs, and so did a pause. The test now damages a job that is done.

The sleeps that remain in real time are poll intervals, the durations and random offsets of injected faults, and one wait for scanners on other machines.

## Schedules on the last product commit

On `dd02698`, all 300 real schedules (seeds 31001-31300) passed, and 9,997 of 10,000 simulated ones (`-first-seed 3000000`). Two were the derived cap, above. The third:

| Seed | Failure |
|---|---|
| 3001931 | After a rollback and a separation, a job pauses again under its stated required cost, which omitted the destination that was not listed. Fixed |

The audit's `TestStatedCapsSufficeForBuckets` failed in one of two runs. [The controller](controller.md#the-bytes-in-flight) has its four causes.

## Second check, of 592f120 to 16e9999

Another model, which wrote none of the code, did this check. Its careless-use scripts ran through the binary: adoption and `--checksums` with
kills, pauses and edits during the hashing, 22 weeks with restored weeks, a damaged index and `--delete`, and swapped arguments.
The audit passed on 592f120 and found none of these defects. Each fix was confirmed with the script that found it.

| | Symptom on 592f120 | Now |
|---|---|---|
| 10 | One swapped `cp` wrote receipts into the origin. The weekly job then refused to repair a damaged copy and advised a swap, which overwrote the original. A swapped `--delete` removed originals | Fixed in 530dd11 |
| 11 | A swap replaced newer originals after a `chmod` of the copy, from a subdirectory, or with only the paths swapped | Fixed by d149aad |
| 12 | With copies in place that differed, a job paused without a fault under its stated cap, and required eight times as much | It still pauses, but the cost is now reported as partial |
| 13 | A sentinel without a receipt stayed visible while its directory changed | Fixed in a4cd326 |

After an edit of the copy was copied back, a second swapped job still replaced a later edit of that original. [That was fixed](swapped-locations.md) in af93229.

| Run on one machine, at a load of up to 340 on 32 cores | Commit | Seed | Result |
|---|---|---|---|
| Audit with 45 s boots, eight random weeks and the upgrade from c4617ce | 592f120 | 41011 | 38 of 38 tests |
| The same | 6b53c5a | 41021 | 38 of 38 |
| The same | 16e9999 | 41022 | 38 of 38 |
| Ten careless-use scripts | 6b53c5a | 41031 | No wrong result |

### Separate machines

Nine VMs with 20 cores: three coordinators, an S3 work store, and two pool hosts each in the source, two relay and two destination regions.
All ran 6b53c5a. For seed 41104 the coordinators ran 16e9999, whose product code differs only in theirs. A power loss discards unsynced writes.

| Seed, source, cap | Faults during jobs | Done jobs | Events | Violations |
|---|---|---|---|---|
| 41101, 700 MB, loose | Power loss at each destination, the leader, the source and all coordinators; a coordinator and a destination partitioned | 4 | 7,772 | 0 |
| 41102, 400 MB, lowest | Power loss at a relay (6), a destination (3), all coordinators (2) and the source; a one-way cut; coordinators partitioned (2) | 7, after 7 pauses | 8,810 | 0 |
| 41103, 400 MB, lowest | None | 3, at 82-95% of the cap, without a pause | 2,783 | 0 |
| 41104, 700 MB, loose | Coordinators' disks at 20 IOPS; power loss at all coordinators with a destination, at the source with the other, and at a destination; each coordinator and the source partitioned | 7 | 15,374 | 0 |

`verify` passed at both destinations after each run. A pool has no invoice, so these runs compare the cap only with the ledger.
The sources and destinations were directories, hosts needed no boot, and the work store never failed.

### Tests changed since 6af976b

None was deleted.

| Test | Verdict |
|---|---|
| `TestHeadroomGrowsWhileALinkKeepsUp` | Weaker: seven windows instead of six, because the estimate is now the mean of two |
| `TestStartAfterReadsFewFiles`, `TestSmallJobsNeverRewriteALargeHistory` | Narrower: the limits are unchanged, but no longer apply to a history without an index |
| The timeout for hung tests | It was doubled for all tests, and is restored. The test of hung VMs keeps 100 s more for its wait |
| `TestListingOutlastsFiveLeases`, the sync stall, the leader's disk stall, the simulator's cap check, the overhead estimate, the calls for removed keys | As strict or stricter |
| `TestStatedCapCountsVolumeDiscounts`, the frontier's time, the deadline's refusal, the checksum list, the command contract, the manual's `init` | As strict. The expected values and preconditions follow intended changes |

## Schedules after the second check

| Commit | Real | Simulated |
|---|---|---|
| Before 6b53c5a | 299 of 300 (41001-41300). Seed 41273 found a wrong pass number, which is fixed | |
| 6b53c5a | 300 of 300 (42001-42300) | 19,150, without a failure |
| 9429fd6 | 300 of 300 (43001-43300) | 10,229 of 10,230 (`-first-seed 7000000`) |

Seed 7001009 paused a job whose only listed destination had finished. Each resume then planned for no destination, and paused again. It now lists all destinations.

`TestHungVMsStopBillingWithinWhatWasPrepaidExceptOnAkamai` timed out again with its longer timeout, so load was a wrong guess. With `lease = 30s`,
its second job delivered nothing for three minutes, through three replacements of its fleet. Its last part had [no route with a usable rate](dispatch-order.md#the-demand-of-a-chunk-that-one-destination-holds).

The writeback test assumed that a full pool fails only file content. It can also fail a directory block, after which ext4 is read-only, and the job rightly pauses.
The test now reboots the volume in that case, which occurred in one of 45 runs. A second reader found that [a reboot hides the defect](directory-integrity.md)
that the test looks for, so it then repeats on a new volume. The same reader found that the fix of seed 7001009 reset the reported counts.

## Third check, of af93229 and 07b727a

Two further models, which wrote none of the code, scripted a partner who uses its own store, and destinations with different selections.
The audit had passed on the code with all of these defects.

| | Symptom on af93229 | Now |
|---|---|---|
| 14 | `--existing skip` and `fail` replaced a file that the partner created after the listing | [Publication is conditional](existing-objects.md) |
| 15 | `--delete` removed a partner's own file that a job had only adopted | [It needs evidence of its own write](removed-objects.md) |
| 16 | With `--destination-filter`, the final check reported an omitted key as deleted, and used up the job's one repair | A range of a large object no longer counts as unchanged |
| 17 | Quoted, commented and NFD rules of a filter file matched nothing, so excluded data was delivered | [They match, or are refused](selection.md) |
| 18 | `--deliver-once` delivered a directory again after the source had lacked it for one job | A consumed key keeps a tombstone |
| 19 | One destination's report named the other's URL, and a refusal under the monthly budget named a cap of $1,000,000,000 | Fixed |

On 07b727a, the 13 scripts found no wrong result with seeds 41 to 44. At a load of 100 to 240 on 32 cores, four runs timed out or crashed in the script, and were repeated.
New scripts found these:

| | Symptom on 07b727a | Now |
|---|---|---|
| 20 | In 2 of 19 runs, `--delete` removed an edit that fell between its version check and its request, because MinIO 2025-01-20 ignores `If-Match` there | Stated as a requirement of the server. No client can close that window |
| 21 | `--delete` keeps some of hopcopy's own copies that have no receipt | Stated. Nothing is lost |
| 22 | Simulated seed 9100651: after a rollback, a done job reported 24 of its 25 objects as verified | The counts of the pass before the backup were kept. Fixed |

Left: a failure among the keys of one destination withholds the sentinel of a shared parent directory at the other.

## Schedules after the third check

On c03c2ed, 298 of 300 real schedules (46001-46300) passed. One simulated schedule from `-first-seed 9200000` failed.

| Seed | Failure | Now |
|---|---|---|
| Real 46229 | After a withdrawal was lost, directories changed while their old sentinels were visible | The job lists again at once |
| Real 46090 | After a coordinator froze, its first status had a committed spend below the invoice, from its last periodic snapshot | A grant is reported before it is sent |
| Simulated 9200113 | The simulator let a source write whose fencing token all destinations had revoked | The simulator was wrong, which a second reader confirmed |

The model of the random weeks became more permissive for seed 9101. It accepts the listed version of a delivered key after a pause,
and either outcome of `--delete` for a copy that the partner rewrote with equal content.

## Fourth check, of ac41661 and d8caff7

Another model, which read only the manual, ran about 130 cases of careless use and 27 jobs with killed or paused processes. It saw no partial
object, false `done`, loss, recopy or bill above a cap. The author ran the audit on separate machines.

| | Symptom on ac41661 | Now |
|---|---|---|
| 23 | `--exclude run0//private/` or `run0/./private/` matched nothing, so excluded data was delivered | Refused |
| 24 | With `--compress max`, 48 MB took 46 s instead of 3.8 s at `--scale 0.008`, and 12-25 MB were resent. At 0.001, four such jobs outlasted timeouts of 170-330 s | A link had at most one connection for each chunk, although chunks are striped. Single runs take 11 s and 62 s, without a resend |
| 25 | After a power loss, the source's only pool host stayed idle for 67 s. The audit passed, because it bounds no such delay | [A gateway starts](host-pool.md) 2-3 s after the host joins |

Left: those two jobs are quoted at 1.8 s and 6 s. They have about 12 chunks for 21 VMs, which the quote ignores.
Smaller chunks on slow links were not tried, because `--compress max` uses large ones for their ratio.
A destination inside a local cluster's state directory is accepted, and an error that only the listing finds exits with 1, not 2.

The separate machines were four VMs with 8 cores: a relay, two destinations, and one with the source, three coordinators and a
directory as the work store. That one lost power three times. The destinations lost it five times, and one was partitioned once.
The last power loss of the second run came after its last job.

| Run | Seeds | Result |
|---|---|---|
| Separate machines, on ac41661 | 47101 | 12 jobs, 11,628 events, no violation. The longest took 215 s |
| Separate machines, on d8caff7 like all below | 48101 | 12 jobs, 6,587 events, no violation. The longest took 29 s |
| The fourth check's scripts | Random | No wrong result; 23 of 23 jobs with faults |
| Audit with 45 s boots, eight random weeks and the upgrade from c4617ce | 48011 | 38 of 38 tests |
| Real schedules | 48001-48300 | 300 of 300 |
| Simulated schedules | 9500000-9502039 | 10,708 of 10,708 |
| `.ci/run` in a fresh clone, at a load of up to 300 on 30 cores | | Passed in 683 s |
| The demo and `scripts/test` in a fresh clone on two cores | | Passed in 41 min |

The full-size floor target, 48 of 50 runs for at most 1.005 times the ideal's cost, held only on seeds 12001-12050, which still give 49.
New seeds give 41, so that set was a favorable sample, and the target is missed.

## A reported spend that decreases

[Fixed later](bug-041-spend-decreases.md) with an option that is not listed here.

`go test ./internal/coordinator/machine -run 'PromisesWithSlowBoots$' -first-seed 9600229 -seeds 1` fails, also on ac41661.
The records are rolled back by 0.4 s of spend, and then all processes die. The status waits 5 s for the gateways to confirm the records,
but with slow boots their loss takes longer to establish. It then reports the backup's spend, which is $0.00017 lower.
The ledger still withholds all that the spend mark covers, so the cap holds. No option was built.

| Option | Assessment |
|---|---|
| Withhold the status until the gateways report or are lost | `job status` would block for minutes during an outage |
| Forfeit the withheld money after 5 s | Each failover during a boot would cost money |
| Accrue the restored gateways' VM time up to the present | It would cover this seed, but not lost reports of egress |

On e7b5975 that was the only failure of 10,708 simulated schedules (9600000-9602039). The audit (49011), 300 real schedules (49001-49300),
`.ci/run` and the README's commands on two cores passed. The fourth check's scripts and the separate machines were not repeated.
