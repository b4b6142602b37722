# Independent check of the promises

## First check, up to 783e7e4

This is a model-run check by a checker that did not write the product. It took the promises from the README, the docs and the project's stated requirements, and wrote `test/audit` before it read any product code. [Guarantees](../docs/guarantees.md) lists the promises. The same checker then wrote the two fixes below, so those had no independent review.

### One machine

`go test ./test/audit -v -parallel 16 -seed SEED -record DIRECTORY`, on 16 cores of a shared AMD EPYC guest. These are all runs.

| Commit | Seeds | Result |
|---|---|---|
| 9bdb755 | 7101 | Findings 1 and 2; no violation of the four promises |
| 30e544e, with both fixes | 7101 | Pass, 74 s |
| 7125366 | 7102-7105, 7107 | Pass; three seeds ran at once |
| 7125366 | 7106 | One scenario reached its 5-minute timeout during cleanup, after a load average of up to 790. Its four jobs were done and its record had no violation. It was not rerun, and the timeout was not changed. |
| cf33c7e | 7301-7303 | Pass: 45 jobs, 72 faults, 27,692 recorded events |
| 1914c1f | 7501 | Pass, 74 s on 28 cores; repeated by an author of the product |

### Separate machines

Commit cf33c7e on ten VMs at MTU 1500, deployed as a pool: three coordinators, a source and two destinations with two hosts each, and four relays. Each run is a first copy and two overwriting copies: `audit.test -test.run Separate -role client -seed SEED -bytes BYTES -jobs 3`, with a scanner on each destination. A power loss discards unsynced writes.

| Seed, size | Faults, in order | Job times | Events | Violations |
|---|---|---|---|---|
| 7401, 800 MB | Power loss at west, then at the leader; two relays paused; a coordinator and east partitioned; a relay destroyed; a coordinator paused; power loss at east, then at all coordinators and west | 72.6, 39.4, 46.2 s | 3,694 | 0 |
| 7402, 600 MB | One-way cut from the source to all relays; west paused; all coordinators partitioned from each other; a coordinator destroyed; the source partitioned; power loss at east | 79.8, 60.0, 43.3 s | 4,023 | 0 |

`hopcopy verify` passed at both destinations after each run.

These runs say little about the cap: a pool has no invoice, and no job spent a quarter of its cap. The source machine held the client's record and never lost power. The coordinators did not share the work store, so spend marks were not tested. The processes ran without systemd.

### Findings

#### 1. `verify` reported an intact copy as altered after a done job

A job published a new version of a file and was paused before the segment's receipt. The file was then deleted from the source. The resumed job was done, but the previous version's receipt stayed in force. `verify` exited with 1 and said that the next `cp` would repair the object, which no `cp` could.

| Option (only the last was built) | Assessment |
|---|---|
| Prune every mismatching receipt of a key that the source lacks | Also erases the only evidence that an archived copy was altered |
| Write each segment's keys to the destination before sending it | Complete, but adds a round trip, a write and the keys' egress to every segment |
| Mark the keys that fail in transfer, and prune only those | No message unless an object fails; one more listing request when a job completes |

The fix was partial, and [intents](overwrite-intents.md) have replaced it. At the time: a job that is canceled, or loses its manifest or state, never leases the segment again and marks nothing. The false report can still occur then; this follows from the code, and the audit has no such scenario. It is a documented limit. The interleaving is rare, so a passing seed proves little: `TestOverwriteWithoutAReceiptVerifiesAfterTheSourceDeletesTheKey` constructs the state.

#### 2. `cluster link` and `cluster down` printed nothing with `--json`

They now print `{}`.

### Examples in the docs

At 30e544e, the `hopcopy` examples of the README and of the usage, weekly runs, local cloud, planner, profiles, monitoring and API pages ran as a user without root, with the paths replaced. All passed. The bucket, systemd and provisioner examples, the Prometheus configuration and the `go` commands were not run, and the synthetic example ran with 9,000 objects. The audit itself uses directories only.

### Changed fault tests

Both were reviewed by reading the change.

| Test | Change | Assessment |
|---|---|---|
| `TestKernelCountersStayBelowLedgerUnderPacketLoss` (43c9378) | Comparisons start at the first committed money | As strict for the job's traffic. Until then every host must be idle, and the earlier heartbeat bytes still count in all later samples. |
| `TestListingResumesAfterACrash` (cf33c7e) | Counts first segments only in pass 1 | As strict about resuming: a restart within the pass gives two first segments, and a new pass before admission gives an event. It no longer bounds the passes after admission, of which one is documented behaviour. |

## Second check, after 783e7e4

This is also a model-run check, by another checker that wrote no product code and no fix. It listed the promises again from the README, the docs, the changelog and the project's stated requirements. Six were missing from [Guarantees](../docs/guarantees.md), and the audit had four gaps.

| Gap | New scenario |
|---|---|
| Only directories | Overwrites under node faults to S3, Cloud Storage and Azure servers at once, scanned through the providers' SDKs |
| No `verify` after a cancel | An overwrite is canceled with a dead source gateway and a frozen destination gateway, and the source then deletes half its keys. The binary of 783e7e4 fails it (seed 8103), as finding 1 predicts. |
| Node faults only under ample caps | Four faults under the lowest accepted cap |
| No upgrade of a running cluster | The binary of 783e7e4 pauses an overwrite on three coordinators, and the new one finishes it; directories and buckets |

In a bucket, a new version with the same content is not counted as a recopy if the source has already replaced that content, because fencing creates such versions. The source is always a directory.

### Runs before the final commit

`audit.test -test.v -test.parallel 16 -seed SEED -binary PATH -record DIRECTORY`, on 6 cores of a shared AMD EPYC guest.

| Commit | Seed | Result |
|---|---|---|
| de49057 | 8101, with `-test.parallel 8` | One false alarm: no scan saw a completion marker on Azure. One scan of Azurite took 59 s and spanned the marker's whole life. |
| 036d88f | 8102 | Pass, 240 s |
| d855275 | 8104, only the upgrades | Pass, 120 s |

After the false alarm, the client waits for a whole scan instead of one second, a scan reads 32 objects at a time, and bucket datasets have a fifth of the objects. The check itself is unchanged. With seed 8102 the median bucket scan took 11-32 ms and the longest 6 s, so short states can escape on buckets.

### Final commit on one machine

The last product change at that time was in 49a754d. No run on it violated a promise, so there was no fix. The command is the one above with `-previous-binary`; the load average reached 245.

| Seed | Jobs | Faults | Events | Result |
|---|---|---|---|---|
| 8111 | 31 | 39 | 14,149 | Pass, 272 s |
| 8112 | 31 | 38 | 15,523 | Pass, 282 s |
| 8113 | 27 | 33 | 11,755 | No violation, but one scenario failed before its first job: the audit's own request to create a container was reset |
| 8113, only that scenario | 4 | 6 | 4,040 | Pass, 153 s |

The reset's likely cause, which was not confirmed, is that another process took Azurite's ephemeral port while it started. The servers used ports below that range in the last run. The longest bucket scan took 35 s, and the longest scenario came within 18 s of its timeout. Under the lowest accepted cap, two jobs were done at 96% and 94% of it, and one paused at 97%.

### Final commit on separate machines

Ten VMs with 13 cores at MTU 1500, in the first check's layout. The work store was an S3 server on the source machine, so the coordinators shared their spend marks. The client ran `audit.test -test.run Separate -role client -seed SEED -bytes BYTES -jobs COUNT`; `-cap-per-gb 0.01` selects the lowest accepted cap.

| Seed, size, cap | Faults, in order | Spend of each job, as a part of its cap | Events | Violations |
|---|---|---|---|---|
| 8201, 800 MB, lowest | Power loss at all relays, then at west; coordinators partitioned from the rest; east paused; power loss at all coordinators | 94%; 96% | 2,867 | 0 |
| 8202, 800 MB, lowest | Source hosts killed; one-way cut from the source to all relays; power loss at both destinations; 5% packet loss | Paused by the cut at 54%; paused at 99.9%. Both were done under the caps that they then stated. | 2,755 | 0 |
| 8203, 800 MB, ample | A relay destroyed; coordinators partitioned from each other; relays paused; a coordinator destroyed; power loss at east, then at both other coordinators and west; the source partitioned; a relay destroyed; west paused | 18%; 17%; 16% | 3,179 | 0 |
| 8204, 600 MB, lowest | On the seven remaining VMs with 5% packet loss: power loss at all relays, then at east; both coordinators paused | 94% | 1,396 | 0 |

`hopcopy verify` passed at both destinations after each run. In 8203, the two coordinators served again without the third.

A pool has no invoice. For 8204, the interface counters of all VMs at the profile's prices give $0.0988, against a spend of $0.1031 and a cap of $0.1101; VM time was free. Those counters may omit dropped packets and the headers of offloaded segments. The other runs compare the cap only with the ledger, because the checker destroyed VMs before it had fetched their counters. The source machine never lost power, and the processes ran without systemd.

### Installation

At 49a754d, `scripts/release` built four archives whose checksums match. As `nobody` and outside the checkout, the linux-amd64 binary and one from `git clone file://...` and `go install ./cmd/hopcopy` each ran `hopcopy demo` and copied 416 files (74 MB) to two destinations. `diff -r` and `hopcopy verify` passed. The same had passed at d855275. The other three binaries were not run.

### Examples in the docs

At de49057 and at 49a754d, 49 commands and script blocks ran as `nobody`, with paths and addresses replaced, and all passed. Two earlier failures were the checker's: a bucket that it had not created, and a client's `HOPCOPY_CREDENTIALS` in a coordinator's environment.

| Examples | How they ran |
|---|---|
| README, usage, weekly runs, local cloud, planner, profiles, API | Extracted from the pages; `profile measure` at `--scale 0.01` |
| Stores | The bucket block on the three loopback servers; the synthetic source with 90,000 objects |
| Monitoring | Debian's Prometheus 2.42 scraped a cluster with the page's configuration and evaluated the three alerts; `promtool check config` and `check metrics` |
| Deployment | Three coordinators and two hosts on loopback; `systemd-analyze verify` on both units |
| Provisioners | The dispatch script, with executables that start local processes |
| Not run | `useradd`, `systemctl`, the cloud CLI scripts, the 1 TB object, and the `go` commands of the benchmarks and larger test runs |

One statement was imprecise: `--tls-payload` applies only to the connections that a gateway dials, so every host needs it.

### Changed fault tests

Reviewed by reading `git diff 783e7e4 -- '*_test.go'`. The other edits add checks or adapt to changed signatures and formats.

| Test | Change | Assessment |
|---|---|---|
| `faults`, `pauseJob` (99da014) | A resume may exit with 4 | Accepts only the documented case: paused, with a required cost above the cap |
| Simulation (549b155) | A canceled job's reported cap is ignored if it never had one | As strict for every job that has a cap; the bill is still compared with the spend |
| Simulation (549b155) | A completion need not carry its ranges' failure after a range lost its manifest | Slightly weaker: the exemption lasts for that object in later passes. The object must still fail. |
| Simulation (549b155) | The recopy check runs when a task starts, not when it arrives; `waitForJob` ignores provisional states | As strict for every task that runs, and for every state that a client can see |
| Crash near the end of an object (cdd954d) | 95 of 100 parts on a direct route, instead of 75% of 52 MB through a relay | The tolerance falls from 512 to 64 KiB, but the relay is no longer covered. The old test passed once on de49057. |
| `TestOpaqueRecordsRejectBitErrors...` (10447be) | Skips the opaque bytes, whose CRC moved to the chunk | `TestConnectionFaultEndsSession...` fails if that CRC check is removed |
| Bucket servers | The fence check's age limit is an hour | Only makes request counts deterministic; a new test covers the limit |
| `TestHealthyPeersGetEqualShares` | Waits one more round trip | The simulated dial now takes one; the assertions are unchanged |

### Joins and initial credit

Reviewed by reading, which is no substitute for a cryptographic review. Each mechanism was then disabled in a scratch copy, and a `transport` test failed for each of the six mutations.

| Claim | Why it holds | Mutations |
|---|---|---|
| A peer without credentials is rejected | The 128-bit proof is exported from a mutual TLS handshake with a gateway of the same job, and compared in constant time | No comparison |
| No key or nonce is reused | The key depends on the session and the index. A session dials each of at most 255 indexes once, only the dialer seals, and the nonce is a 64-bit counter. | Constant index; constant nonce; repeated index accepted |
| Tampering is detected | GCM covers headers, messages and the CRC, and the job key covers the payload | No CRC check |
| Relay memory is bounded | The claim is charged to the pool before any fragment is read, and the leader limits all claims to an eighth of it | No check of free bytes |

The proof is sent in the clear. An observer on the path can present it first and so end the session, as it could by resetting the connection; it learns no key.

## Third check, of 59a1a7d

One product change followed 49a754d: 59a1a7d stripes a destination's inventory over several connections. This is a model-run check by a third checker, which wrote no product code and no test. It found no violation of a promise, but only one of its four runs on one machine passed, and one record from separate machines failed the audit. Each failure is assessed below. No test, limit or timeout was changed.

### One machine

The second check's command, with `-previous-binary`. Both seeds ran at once on 6 cores each, and the load average reached 440. The checker started the first pair under `nohup` by mistake, and repeated it once without.

| Seed | Jobs | Faults | Events | Result |
|---|---|---|---|---|
| 8121, under `nohup` | 31 | 39 | 16,605 | Failure A |
| 8122, under `nohup` | 31 | 41 | 16,995 | Failures A and B |
| 8121 | 31 | 40 | 17,537 | Pass, 269 s |
| 8122 | 30 | 40 | 18,602 | Failures B and C |

- **A, `TestInterruptedCommandContinuesItsJob`.** `cp` inherited the ignored SIGHUP and finished its job. The record has no reply of that job, so the audit reported its marker. All 127 scans with a marker have every object.
- **B, `TestIncrementalJobsOverwriteBucketsWhileNodesDie`.** It reached its 5-minute timeout: first 2 s after its last job was done, then during its third job. The scanner records a failed listing as an empty bucket, which gave 453 reports of lost objects each time. Both records pass `-role checker` up to the timeout. The third job took 84 s and more than 97 s, against 65-69 s with seeds 8111, 8112 and the first 8121. In the slower run it delivered 6 MB in the 38 s after every node was killed. The cause was not found. For comparison, only this scenario then ran once with seed 8122 on 49a754d and on 59a1a7d at the same time. They passed in 217 and 228 s, and their third jobs took 89 and 98 s, so this seed is slow without the change too.
- **C, `TestLowestAcceptedCapHoldsUnderFaults`.** The job paused at $0.004100 of $0.004561, stated a cap of $0.005903, and was done at $0.004664. That is 79% of the cap, and the test requires more than 80% to count the cap as tested. Both caps held. The stated cap allowed 3.2 times the remaining cost; the docs promise only that it is sufficient.

B and C remained open until the fourth check.

### Separate machines

Ten VMs with 15 cores at MTU 1500, in the second check's layout, under ample caps. The audit's 300 to 800 objects give an inventory of at most 10 kB, so 8212 and 8213 used a scratch build of the client with about 20,000 objects in 500 MB.

| Seed, VMs | Faults, in order | Job times | Events | Result |
|---|---|---|---|---|
| 8211, ten | Seven faults on an idle cluster, including a destroyed relay | None | Not checked | The checker gave both destinations one path, which `cp` rejects |
| 8212, nine | First copy: power loss at west, then at the leader. Second rerun: a coordinator and east partitioned. A relay was destroyed only after the last job. | 23.6, 12.7, 21.8 s | 617 | Pass |
| 8213, eight | 60 ms of delay at both destinations. First copy: a relay destroyed. During the listings of three reruns: power loss at east; a one-way cut from west to the source; power loss at all coordinators. Then power loss at west. | 14.1, 21.9, 23.0, 26.4, 12.6, 10.9 s | 952 | 120 false reports against "done means verified" |

Every rerun overwrote most objects. `hopcopy verify` passed at both destinations after 8212 and 8213. West had up to seven connections to one source gateway. The source machine never lost power.

In 8213, the five reruns counted 1, 2, 3, 4 and 5 more verified objects than the scanners found. The client's deletions had emptied exactly that many source directories. An empty directory is an object, but the scanner skips directories. The first two jobs gave the same counts on one machine without faults, and `find` showed the empty directory. A separate script reproduced all 120 reports from the record, and none once it counted these directories. Every file had the expected digest at both destinations after every job. The fourth check closed this gap.

After a restart, each coordinator logged up to 112 etcd errors, "can only promote a learner member", although the cluster served again.

### Changed tests

Reviewed by reading.

| Commit | Change | Assessment |
|---|---|---|
| de49057 | After a canceled overwrite, `verify` may exit with 0 at the second destination | As strict about the promise: it must then verify all 300 objects with 0 bytes, so a marker beside any new version still fails. It no longer requires that a job which wrote nothing there deleted the marker, which is not promised. |
| 440fae4 | The recovery benchmark's job is 0.5 s longer per kill, and an observation after the planned end is an error | The window, the threshold and the number of kills are unchanged, and the error is a new check. The job is 5-7% larger, which may enlarge grants and so slightly favour `leader-death`. |
| 1f75953 | Adds a crash within a relayed object | Stricter: it restores the size, crash point and tolerance of the test that cdd954d replaced. The direct test keeps its tolerance of one part. |
| 1f75953 | The simulation's exemption after a lost range lasts one pass | Stricter. Passes start at 1, so the zero value exempts nothing. |

## Fourth check, of 4a15167 and ffda4fb

This is a model-run check by a checker that neither read nor wrote product code. It changed the audit, and nobody else has reviewed those changes. The timeout, the faults and the generated files of each seed are unchanged; each source has two or three more tiny objects.

### Corrections of the audit

| Defect | Correction | Why it is as strict |
|---|---|---|
| The scanner skipped directories | A destination's scan has every directory, and the source's has the empty ones | Only an empty source directory counts as verified. A missing, unknown or removed directory is now a violation. |
| A failed bucket listing was an empty bucket | The record has the error, and the next scan is compared with the last successful one | The error still fails the audit. So do a failed read of the marker or owner record, which counted as absent. |
| versitygw lists its own `.NAME.sgwtmp.TIME` link during an overwrite. The more frequent scans saw it in two scenarios. | The S3 listing omits that suffix | The name comes from `linkatOTmpfile` in the server's source |

Two tests run the scanners against damaged copies and a failing bucket. They fail if the scanner again skips directories, ignores a listing error, or takes a failed read for an absent object.

### Why the bucket overwrites reached their timeout

The first guess was that the scans starved the servers. It was wrong, and there were two other causes.

**The product accounts for the 228 s of the scenario alone.** The longest scan in that record took 0.24 s. Its first job has no fault, and took 53.2 s against a quote of 16.3 s. Delivery moved in steps of 8 MiB, and the destination at one hop had everything 24 s before the job's end. At the audit's rates, a part takes 5-9 s per hop, and each fault repeats that latency. This has not changed.

**The scheduler accounts for much of the rest.** Linux's autogroup shares the CPU equally between sessions. Each detached coordinator and emulator had its own, and the audit, its commands and nine bucket servers had one of 39. The three S3 servers had run for 2.8 s and their threads had waited for 238 s. Up to 58 s passed in the checks between two jobs.

Each row is one run of the whole audit with seed 8122 and `-test.parallel 16`. The corrected audit has four more scenarios.

| Audit | Cores | That scenario | Events | Longest scan: directory; bucket |
|---|---|---|---|---|
| Previous | 6, on an idle VM | Timeout | 13,473 | 21.5; 34.7 s |
| A session for each server and command | 5, shared with other tests and a build | Timeout, as did nine others | Not counted | At least 17.9; 15.2 s |
| A session for each server and test; the checks after a job run concurrently | 6, on an idle VM | Timeout | 51,245 | 5.7; 4.9 s |
| The same, with cheaper directory scans, on ffda4fb | 8, on an idle VM | 246 s | 40,054 | 1.7; 2.2 s |

The second option left all scanners with one share, and was dropped. The sessions make the record three to four times as dense, but those scans cost CPU time, so six cores are still too few for this seed. The last row changes the cores and the commit too, and does not show what the cheaper scans gain for the scenario. By themselves, they take 2.8 ms for 550 files instead of 7.3 ms, mainly because `Readdir` replaces one `lstat` of a full path per file. Skipping scans with inotify was rejected without a trial, because it misses writes through a staged hard link.

### New checks

| Promise | Check |
|---|---|
| The four promises with a bucket as the source and work store | The incremental scenario; the seed selects the provider |
| Links, empty directories, modes and times are preserved, also if only a mode changes | After every done job between directories |
| The marker's totals; the source's objects are never changed | After every done job |
| Nothing is deleted, and the right content without a receipt is not sent | Another program's copy keeps its inodes while gateways die |
| `committed_usd` covers the invoice | Every reply against every earlier invoice |
| Gateways exit without a coordinator, and a job survives the loss of its state | The only coordinator is killed and its disk removed |
| A deleted or emptied destination is repaired | Both, during a job |
| A paused job rejects a cap below its commitment, another source and another selection | The contract test |

The audit does not check deadlines, or that a directory has its mode before its first object is written.

### Findings

| Commit | Finding | Outcome |
|---|---|---|
| 4a15167 | Seed 9102: after every node was killed, a restarted coordinator panicked in Raft with "requested index is unavailable due to compaction" | Fixed by an author before ffda4fb |
| 4a15167 | Seed 9103: after every node was killed, `cluster up` restarted two of three coordinators and found no leader | The same |
| 4a15167 | A job whose destination root is deleted usually pauses after 30 s, and repairs it when resumed. The docs promised a repair without a pause. | Docs corrected; the test accepts both |
| ffda4fb | 60 MB through one relay at 15 Mbit/s with `--deadline 30s` took 40.0, 41.1 and 47.6 s to S3, and 22.3-22.4 s to a directory | 1f6eaf4 counts a part's latency at admission. On 58e14b1, a deadline of 41 s took 39.1, 40.6 and 47.5 s on shared cores. A documented limit. |
| Both, and 58e14b1 | On separate machines, eight of eight jobs after the last fault paused near their end under the cap that their refusal stated. A healthy cluster did the same. Headers added 5.3% to a link's bytes, and ACKs 3.4% in the reverse direction, whose price was 3.3 times as high. The quote reserves 12%. | The cap held, and the next stated cap sufficed. 98cb3b0 prices ACKs at the reverse link; this check did not run it. |

### One machine

`audit.test -test.v -test.parallel 16 -seed SEED -binary PATH -previous-binary PATH -record DIRECTORY`, each on its own 8-core AMD EPYC VM. Even seeds upgraded from 783e7e4, and odd ones from 85e5831. No record violated a promise.

| Commit | Seed | Jobs | Faults | Events | Longest scenario | Result |
|---|---|---|---|---|---|---|
| 4a15167 | 9101 | 37 | 51 | 47,420 | 281 s | Pass |
| 4a15167 | 9102 | 35 | 46 | 40,917 | 233 s | The Raft panic |
| 4a15167 | 9103 | 35 | 45 | 40,306 | 211 s | The missing coordinator. The new test also required a pause after a deleted root, but the job repaired it without one. |
| ffda4fb | 9111 | 37 | 50 | 49,184 | 269 s | Pass |
| ffda4fb | 9112 | 37 | 52 | 39,871 | 240 s | Pass |
| ffda4fb | 9113 | 37 | 51 | 45,238 | 263 s | Pass |
| ffda4fb | 8122 | 37 | 52 | 40,054 | 246 s | Pass, including the lowest accepted cap |

### Separate machines

Eleven VMs with 22 cores at MTU 1500: the second check's layout, and one for an S3 server. Two clusters shared them, so each fault hit both. One had 8,000 files, ample caps and a directory work store on the source's disk. The other had the lowest accepted caps and the S3 work store. The client now syncs its edits, and continues from its record after a power loss.

The faults came within 300 s: power loss at the source, at west and at all relays; at the source while it was partitioned; east paused; power loss at the source and all coordinators; a one-way cut from the source to the relays; power loss at the source and east; the coordinators partitioned from each other; 5% packet loss at the relays; a relay and a coordinator destroyed; power loss at the source.

| Commit | Seed, size, cap | Done jobs | Source power losses that hit a listing or running job | Events | Violations |
|---|---|---|---|---|---|
| 4a15167 | 9104, 600 MB, ample | 14 | 4 of 5 | 6,631 | 0 |
| 4a15167 | 9105, 600 MB, lowest | 14 | 4 of 5 | 11,089 | 0 |
| ffda4fb | 9114, 1.5 GB, ample | 10 | 3 of 5 | 7,051 | 0 |
| ffda4fb | 9115, 800 MB, lowest | 9 | 3 of 5 | 10,590 | 0 |

`hopcopy verify` passed at both destinations after each run. A pool has no invoice, so these runs compare the cap only with the ledger. The S3 server never lost power, and the processes ran without systemd.

### Installation and examples

On both commits, the second check's installation trials and its 49 examples passed as `nobody`. On 4a15167, 30 `go run` and `go test` commands from the docs also passed, with reduced sizes and seed counts. `scripts/test`, `useradd`, `systemctl`, the cloud CLI scripts and the 1 TB object were not run.

## Fifth check, of de332e6

This is a model-run check by a checker that wrote neither the product nor the audit. It read product code for the early-fleet trials and for the diagnosis. **It did not pass**, and no failure was rerun.

### Findings

| Finding | Evidence |
|---|---|
| A verified object was written again | Seed 9123, `TestIncrementalJobsOverwriteWhileNodesDie`; see below |
| A job that is paused during its first listing states a cap that is then refused | In 2 of 2 trials, `required_cost_usd` was about $0.0008 without `required_cost_is_partial`, and the same `cp` then needed $0.0599. 85e5831 also states such a cap ($0.0003). |
| The early fleet's 0.5% does not bound what it forfeits | See [Early fleet](#early-fleet). A regression against 85e5831. |

The rewritten object had 444,499 bytes, so seven parts. A source gateway was killed at 41.71 s and declared lost at 42.21 s. The object appeared at west between 42.04 and 42.26 s, a report named it as copied at 43.74 s, and it had a new inode with the same content at 45.40 s. East kept its copy.

Two defects reproduce on a directory store. That they caused this rewrite is inferred from the times, because the gateways logged nothing then.

1. An inspection that runs during a completion can report neither parts nor a checksum, so the successor sends every part. That happened during 5 of 100 completions with eight concurrent inspectors, and during none of 100 with one. The likely window is in `removeUpload`: its rename hides the parts, its unlink changes the ctime, and the inspection ignores the failed hash.
2. A second whole upload replaces an equal published object. Only whole-object writes compare the content first.

A wrong guess was that the inspection reads the key before the parts. It reads the parts first.

### One machine

`audit.test -test.v -test.parallel 16 -seed SEED -binary PATH -previous-binary PATH -record DIRECTORY`, each on its own 8-core VM.

| Seed | Jobs | Faults | Events | Longest scenario | Result |
|---|---|---|---|---|---|
| 9121 | 37 | 51 | 35,426 | 227 s | Pass |
| 9122 | 37 | 49 | 46,054 | 264 s | Pass |
| 9123 | 37 | 50 | 42,593 | 205 s | One rewritten object; the other 22 tests pass |

### Separate machines

The fourth check's layout and faults, with `audit.test -test.run Separate -role ROLE`. `hopcopy verify` passed at both destinations.

| Seed, size, cap | Done jobs | Source power losses that hit a listing or running job | Events | Violations |
|---|---|---|---|---|
| 9124, 1.5 GB, ample | 10 | 3 of 5 | 7,516 | 0 |
| 9125, 800 MB, lowest | 9 | 5 of 5 | 10,974 | 0 |

The three jobs that were submitted after the last fault spent 94-95% of their stated caps, and none paused. The only pause came during the one-way cut.

### Early fleet

There were 26 reruns with the built binary, each on a new local cluster with three coordinators, four regions of three VMs and 250 ms round trips. The destinations held 4,000 of 4,520 files. After `cp --detach`, a script waited until a listing job had more than three gateways, and then injected the fault. Most trials prolonged the listing with `cluster link --rate-factor`. Percentages are of the $0.0636 that the plan costs under a cap of $0.20.

Every invoice was within `spent_usd` and the cap, and no gateway process was left. In 24 trials the final copies passed `diff -r`; the other two ended at the refusal after a pause.

| Trial | Result |
|---|---|
| No fault | Invoice 99.9% |
| Dry run, unchanged rerun, half the needed cap, lowest accepted cap | No early VM. At 1.015 times the lowest cap there were six. |
| A long listing | The early VMs were gone after 10.8 s, at a total invoice of 0.47% |
| Refused for its deadline after a listing of over 20 s | Invoice 0.64%, which includes the three listing VMs |
| Pause or cancel | Invoice 0.03-0.12% |
| Leader killed | Done; spend 100.4% |
| Nine early VMs killed | Done; invoice 100.1%, spend 107.1% |
| Every process killed | Done; invoice 100.0-100.1%, spend 112.5-114.8%. 85e5831 spent 101.1%. |
| Every process killed about 2 s in, at 1.015, 1.04 and 1.1 times the lowest cap | Refused, done and refused; the last had spent 10.6% on an invoice of 0.15%. 85e5831 finished all three. |

The audit has no scenario that aims a fault at this window, none for a pause during the first listing, and none with bucket parts above 8 MiB.

### Changed tests

These were read, not tested by mutation.

| Change | Assessment |
|---|---|
| The audit and its servers (ffda4fb, 66a1ddd) | Stricter: a failed scan fails the audit, directories and links are compared, and an absent owner record must be a not-found error. The only new exemption is versitygw's temporary key. |
| `TestRequiredCostCoversLostPartsThatThePauseInterrupts` (02bda8e) | As strict: the same cap and assertions, with all parts lost instead of half |
| `TestDeletedStagingAreaIsSentAgainToThatDestination` (02bda8e) | As strict: the same exact byte count, and two more assertions. The test now leases the lost ranges itself; `lost_parts_test.go` covers the coordinator's part. |
| `NewObjectNeedsOneRequest` (c7fbec4) | The same exact counts, but narrower: every replacement now changes the size, so it no longer counts the requests of a replacement of equal size |

### Installation and examples

Both installation trials and the 49 examples passed as `nobody`. The 28 `go run` and `go test` commands of the docs passed with reduced sizes. The fourth check's omissions apply.

## Sixth check, of e50b09a

This is a model-run check by a checker that wrote neither the product nor the audit. It read the last three fixes, and the code behind the finding below. No promise was violated, and no failure was rerun. One defect that costs time and VM money remains.

### Finding: a slow link loses its connections

The first trial with 32 MiB parts used `cluster link aws:source aws:west --rate-factor 0.004` to leave time for the kills. It almost stopped after the first one. The first guess, that the kill or the part size caused this, was wrong.

Each row is one run with two regions, and two source VMs that could each still send 50 MB/s. The rates come from the invoice, in three consecutive 10 s intervals after 12% was delivered.

| Binary | `--scale` | `--rate-factor` | Parts, MiB | Source gateway killed | MB/s |
|---|---|---|---|---|---|
| e50b09a | 1 | 0.004 | 32 | Yes | 2.8, 3.0, 3.0 |
| e50b09a | 1 | 0.004 | 32 | No | 8.1, 3.0, 3.0 |
| 85e5831 | 1 | 0.004 | 8 | Yes | 2.9, 3.0, 3.0 |
| e50b09a | 0.04 | 0.1 | 8 | No | 18.4, 4.1, 3.0 |
| 85e5831 | 0.04 | 0.1 | 8 | No | 17.4, 3.6, 3.0 |

After `link_slow`, `buildOutgoingLink` divides the observed rate by the profile's connection rate, although each connection has slowed down too. Fewer connections deliver less, which can cause the next `link_slow`. The final 3 MB/s equals one connection per VM. This cause is inferred from the code and the rates; no fix was tried. The defect is listed in the limits of `docs/guarantees.md`.

### One machine

`audit.test -test.v -test.parallel 16 -seed SEED -binary PATH -previous-binary PATH -record DIRECTORY`, each on its own 8-core VM.

| Seed | Jobs | Faults | Events | Longest scenario | Result |
|---|---|---|---|---|---|
| 9131 | 37 | 49 | 39,835 | 239 s | 23 tests pass |
| 9132 | 37 | 52 | 36,762 | 216 s | 23 tests pass |
| 9133 | 37 | 50 | 34,966 | 211 s | 23 tests pass |

### Separate machines

The fourth check's layout and faults, with `audit.test -test.run Separate -role ROLE`. `hopcopy verify` passed at both destinations.

| Seed, size, cap | Done jobs | Source power losses that hit a running job | Events | Violations |
|---|---|---|---|---|
| 9134, 1.5 GB, ample | 10 | 4 of 5 | 7,473 | 0 |
| 9135, 800 MB, lowest | 9 | 4 of 5 | 11,233 | 0 |

The four jobs that were submitted at their stated caps after the last fault spent 95% of them, and none paused. The only pause came at the end of the one-way cut, and named the cut link.

### The fifth check's failures

These ran on ten shared cores. The early-fleet and pause trials are the fifth check's, with the same script. In all ten, the invoice was within `spent_usd` and the cap, no gateway was left, and the copies passed `diff -r` and `verify`.

| Trial | de332e6 | e50b09a |
|---|---|---|
| `audit.test -test.run '^TestIncrementalJobsOverwriteWhileNodesDie$' -seed 9123` | One rewritten object | Pass, in one run with 1,157 events |
| Early fleet, no fault | Invoice 99.9% | Invoice 100.1%, spend 100.4% |
| Nine early VMs killed | Spend 107.1% | Spend 101.1% |
| Every process killed, twice | Spend 112.5-114.8% | Spend 102.1% |
| The same at 1.015, 1.04 and 1.1 times the lowest cap | Refused, done, refused | All done |
| Pause during the first listing | No `required_cost_is_partial` | It is true in 3 of 3 trials, and the same `cp` finishes under its original cap |

The rewrite was a race, and a seed does not repeat its timing. One pass is therefore weak evidence; the fix rests on its regression tests.

### Bucket parts of 32 MiB

`hopcopy cp aws:source=DIRECTORY aws:west=s3://data/copy --max-cost 20` copied 40 random files, 3.2 GB in all, to a versioned versitygw bucket on loopback. The cluster had three coordinators, and two regions of two 100 Gbps VMs. The sizes ranged from 0 to 1.1 GB and included 32 MiB, one byte less and one byte more. The server's part files had 33,554,432 bytes.

Each trial killed a source gateway at 12% delivered, a destination gateway at 38%, and every hopcopy process at 65%, each time with 12-77 parts staged. The same `cp` then continued the job under its ID.

| Trial | Result | Resent | Invoice | `spent_usd` |
|---|---|---|---|---|
| `--rate-factor 0.004`, raised to 0.1 after the slowdown above | Done | 161 MB | $0.380 | $0.476 |
| Full rate | Done | 988 MB | $0.116 | $0.351 |
| Full rate | Done | 604 MB | $0.131 | $0.353 |

In each, all 40 objects equalled their sources by `curl | cmp`, each had exactly one version, no multipart upload stayed open, `verify` passed, and `spent_usd` never decreased. Only the last trial listed the bucket for staged keys, and found none. The plan cost $0.065: at these rates, a large part of so small a job is in flight at each kill. Overwrites, relays, Cloud Storage and Azure were not tried with such parts, and the audit still has no scenario for them.

### Installation and examples

Both installation trials and the 49 examples passed as `nobody`. The 29 `go run` and `go test` commands of the docs passed with reduced sizes. The fourth check's omissions apply, and this check did not run the README's two commands on two cores.

## Seventh check, of b5c6e5e

This is a model-run check by a checker that wrote neither the product nor the tests. It built 9bed1c0, which has the same product code. Both records of the separate machines failed their check as recorded, because one VM's clock lagged. No other violation was found.

### Audit

The commands, layout and faults are the sixth check's: `audit.test -test.v -test.parallel 16 -seed SEED -binary PATH -previous-binary PATH -record DIRECTORY` on 8-core VMs, and `audit.test -test.run Separate -role ROLE`.

| Seed | Layout | Jobs | Events | Result |
|---|---|---|---|---|
| 9141 | One machine, 50 faults | 37 | 33,453 | 23 tests pass; the longest took 241 s of its 300 s |
| 9142 | One machine, 50 faults | 37 | 39,817 | 23 tests pass; 284 s |
| 9143 | One machine, 51 faults | 37 | 43,323 | 23 tests pass; 272 s |
| 9144 | Separate machines, ample caps | 10 done | 8,169 | 18 violations as recorded, 0 with the clock corrected |
| 9145 | Separate machines, lowest caps | 9 done | 12,502 | 39 violations as recorded, 0 with the clock corrected |

`hopcopy verify` passed at both destinations. The four jobs that were submitted at their stated caps after the last fault spent 95% of them, and none paused. The only pause named a link of the one-way cut. Both installation trials, the 49 examples and the 29 `go` commands passed, with the sixth check's sizes and omissions.

### Failure: clock skew between the scanners

All 57 violations were of "sentinel files are published last". In those that the checker printed, east had a sentinel while west lacked an object. The checker compares the wall clocks of the two scanners. Three observations show that east's clock lagged:

- East was paused at 487.4-487.5 s and resumed at 495.4-495.5 s on the fault injector's clock. Its scans show a gap from 486.88 s to 494.91 s. With rounding, that bounds the lag to 0.44-0.67 s, and does not depend on hopcopy.
- One command started all scanners, and east's first scans are dated 0.40 s before west's.
- In 18 of 19 jobs, east's completion marker is dated 0.42-0.73 s before west's. The other job ended during the first scan of east's restarted scanner.

No job was rerun. The unchanged checker read the same records with 0, 0.44, 0.55 and 0.67 s added to east's timestamps. It found the same number of violations at 0 s, and none at the other offsets. The offset was not measured on the VM, and the correction could hide a misordering of about 0.2 s. The audit has measured the offsets since the eighth check.

### Slow links

The sixth check's trials, one run each on eight shared cores. The two source VMs can send 100 MB/s together.

| `--scale` | `--rate-factor` | Source gateway killed | e50b09a, MB/s | b5c6e5e, MB/s |
|---|---|---|---|---|
| 0.04 | 0.1 | No | 18.4, 4.1, 3.0 | 99.5, 97.7, 70.0 (the job ended in the last interval) |
| 1 | 0.004 | Yes | 2.8, 3.0, 3.0 | 98.5, 99.5, 71.7 (likewise) |
| 1 | 0.004 | No | 8.1, 3.0, 3.0 | 96.1, 64.7, 49.6 |

The collapse is fixed, but the last row shows a smaller defect. A repetition that read the socket counters found that one source gateway sent about 2.8 of the 3.2 GB, and the other was idle for the last 44 s of 57 s. All 40 objects equalled their sources. The cause is inferred from the code: `backlog.computeLimit` requests at least 0.15 s of the planned rate, which is 1.9 GB at 100 Gbps, and a segment lease is never revoked. It costs time and VM money, and is not fixed.

### Review of the test change for seed 11158

The test was wrong, and its replacement (158c27f, 9bed1c0) is as strict.

- The record has one reply in the minority period, from 1.4 ms to 22.5 ms after its start. The next request blocked until the followers continued. Each reply requires a linearizable read.
- The old test assumed that a process has stopped when `kill` returns. On two loaded cores, a Go echo process answered 7 of 300 requests that were sent at least 1.4 ms after `SIGSTOP`, and 0 of 300 once all its threads were in state T. The record has no thread states, so this cause is probable, not proven.
- The checker, the seeds and the period's duration are unchanged, and there is no grace period.
- With `faults.test -test.run '^TestSchedulesKeepThePromises$' -seeds 11158,11158,11158,11158,11158 -binary PATH`, a mutant that caches its leadership confirmation for 250 ms failed 5 of 5 schedules under that rule. The product passed 5 of 5.

## Eighth check, of cf92c27

This is a model-run check by a checker that wrote no product code. It wrote the change to the audit below, which had no independent review. The audit passed, and no run was repeated. A trial outside the audit violated the sentinel promise.

### Clock offsets

The seventh check's records could not distinguish clock skew from a misordering.

| Option (only the last was built) | Assessment |
|---|---|
| Allow more skew | Hides longer misorderings |
| Measure one offset at the start | Misses drift and steps |
| Take every timestamp from a reference clock | Needs no drift bound, but an event in a 12 s partition is uncertain by 12 s |
| Record monotonic times, and sample a reference clock every 0.5 s | Each sample bounds the offset by its round trip, and by 0.1% of the distance to the sample. The conversion preserves each recorder's order. Samples that contradict each other add to the error bound. |

The checker allows twice the largest error bound, and fails the record as unusable if that exceeds 100 ms or a recorder has no sample. It used to allow 200 ms without a measurement. A jump of a monotonic clock that no two samples enclose, such as one after a recorder's last sample, is still not detected.

| Comparison between processes | Now |
|---|---|
| The first scan after a reply, a report, a job's end or another destination's sentinel | Allows the measured uncertainty instead of 200 ms |
| Exemptions for an earlier job's sentinel, and for a superseded bucket version | Ignored skew; now apply only if the order is certain |
| Order of a client's or scanner's files across restarts | Assumed that the clock never steps back; the gap must now exceed the uncertainty |
| A restarted client reads its record and its last cap | Uses file indexes and no clock |

Two mutations of the records below test the checker. The counts are violations in 9154 and in 9155.

| Mutation | Sentinel | Done means verified |
|---|---|---|
| None | 0, 0 | 0, 0 |
| Offsets ignored | 292, 87 | 0, 0 |
| West's scans delayed by 0.1 s, but not its samples | 0, 1 | 0, 2 |
| By 0.2 s | 1, 5 | 14, 41 |
| By 0.55 s | 265, 80 | 517, 315 |

Ignoring a known lag at east thus gives the seventh check's symptom: only sentinel reports. That supports its diagnosis, but its records have no samples and remain unusable.

### Stated caps

The docs call a stated cap sufficient, and earlier checks read the client's log for that. The checker now reports a job that is paused or refused under a stated cap that it got after `-role end-of-faults`. The job's own events were rejected as the criterion: the checker would trust the product, and a coordinator partition or packet loss need not cause an event. The one-machine scenarios record no end of faults.

### Audit

The commands, layout and faults are the seventh check's, with `-clock` and the two new roles. East's clock was set back by 0.55 s before the start. The event counts of 9154 and 9155 include clock samples.

| Seed | Layout | Jobs | Events | Result |
|---|---|---|---|---|
| 9151 | One machine, 49 faults | 37 | 42,369 | 27 tests pass; the longest took 261 s of its 300 s |
| 9152 | One machine, 50 faults | 37 | 36,802 | 27 tests pass; 243 s |
| 9153 | One machine, 50 faults | 37 | 39,350 | 27 tests pass; 242 s |
| 9154 | Separate machines, ample caps | 10 done | 10,314 | No violation; uncertainty 16.2 ms |
| 9155 | Separate machines, lowest caps | 9 done | 14,047 | No violation; uncertainty 16.8 ms |

| Machine | Reference minus local time, over nine minutes | Largest error bound |
|---|---|---|
| Source | -68.8 to -59.5 ms | 8.4 ms for the client that started in a partition, otherwise 3.6 ms |
| West | -10.6 to -5.6 ms | 3.4 ms |
| East | 566.7 to 582.5 ms | 3.5 ms |

The highest drift was about 30 ppm. `hopcopy verify` passed at both destinations. Three jobs got a stated cap after the last fault, and spent 95% of it. The only pause named a link of the one-way cut. The installation trials, the examples and the README's commands on two cores were not run.

### Finding: a sentinel is published in a deleted destination

By reading, node faults alone cannot misorder a sentinel. Its segment is leased only after the listing is sealed and every other segment has its receipts at every destination, and not after a failed object or a known state loss.

But a deleted destination is detected only after a receipt write (`checkOldestObjects`) and in the finish task. If it needs no further ordinary object, both follow the sentinel's publication. In the trials, west needed one of 1,000 files and the sentinel, and east needed all. West was changed once east had verified 100 files. Each row is one run.

| West | Files in west once the sentinel was visible in both destinations | End |
|---|---|---|
| Intact | 1,000 | Done |
| Replaced by an empty directory | 0 | Listed again; done and equal 16 s later |
| Emptied except for `.hopcopy/` | 0 | The same |

With a single destination that needed every file, both deletions were detected and repaired before the sentinel.

## Sequences of jobs on directories

A throwaway script changed a source and two destinations at random, and ran jobs with selections, pauses, cancels and killed gateways from two clusters. It compared the trees, `verify` and the report after each. It found the first and the last of these defects, and reading the code found the others.

| Defect | Chosen | Rejected, untried |
|---|---|---|
| A dry run exited with 0 although a file had become a directory | The dry run sends each destination the keys and kinds that it needs | The same check in every job: it delays admission, and a manifest cannot fail a key at one destination only |
| Two hard-linked copies alternated between 0600 and 0644 in successive jobs | Send the file again if its mode differs | Also if its time differs: on a file system with coarser times, every `cp -al` snapshot would cause a full copy |
| With 100,000 archived keys after the source's last one, a deleted key kept its receipt for ever | The listing reads inventory pages while receipts remain. That job's spend rose from $0.000034 to $0.000150 at `--scale 0.01`. | Scan when the job completes: no quote covers that cost, so a stated cap could pause the job |
| A job prunes nothing if the gateway that listed the destination dies | Left to the next job | The same scan, for the same reason |

## Ninth check, of 6d53298

This is a model-run check by a checker that wrote neither the product nor the tests. The audit found no violation, and none of its runs was repeated. Trials outside it had two findings, which are now listed as limits. Neither concerns the four promises.

### Audit

The layout and faults are the eighth check's, including the 0.55 s by which east's clock was set back.

```sh
# On each of three 8-core VMs
audit.test -test.v -test.parallel 16 -seed SEED -binary PATH -previous-binary PATH -record DIRECTORY
# The clients of two clusters on the same 11 VMs; the other roles are as in docs/guarantees.md
audit.test -test.run Separate -role client -seed 9164 -objects 8000 -bytes 1500000000 -jobs 10 ...
audit.test -test.run Separate -role client -seed 9165 -cap-per-gb 0.01 -bytes 800000000 -jobs 9 ...
```

| Seed | Layout | Jobs | Events | Result |
|---|---|---|---|---|
| 9161 | One machine, 52 faults, upgrade from 9761f6a | 37 | 35,531 | 27 tests pass; the longest took 217 s of its 300 s |
| 9162 | One machine, 50 faults, upgrade from 783e7e4 | 37 | 36,164 | 27 tests pass; 244 s |
| 9163 | One machine, 52 faults, upgrade from 85e5831 | 37 | 36,772 | 27 tests pass; 165 s |
| 9164 | Separate machines, ample caps | 10 done | 12,226 | No violation; uncertainty 20.1 ms |
| 9165 | Separate machines, lowest caps | 9 done | 16,279 | No violation; uncertainty 20.3 ms |

In each cluster, four of the source's five power losses hit a running job. `hopcopy verify` passed at both destinations. Four jobs got a stated cap after the last fault, and spent 95% of it. The only pause named a link of the one-way cut.

The eighth check's sentinel trial now found 1,000 of 1,000 files in west when it was intact, deleted and emptied.

### Installation and examples

Both installation trials and the 49 examples passed as `nobody`. The docs' 27 `go` commands passed with reduced sizes. `go run ./cmd/hopcopy demo && scripts/test` passed in a fresh clone on two cores in 13 min 21 s, with the local bucket servers on `PATH`. Not run: `useradd`, `systemctl`, the cloud CLI scripts, the 1 TB object, the benchmarks at full size, and the macOS and arm64 binaries.

### New statements since 9761f6a

These behaved as documented with the binary:

| Area | Trials |
|---|---|
| Region restrictions | An attach without flags billed nothing in the denied region after a pause, after the loss of the coordinator's state, and after an upgrade from 9761f6a. With `--allow-region '*'` the job used that region. A first trial of this, with a tenth of the data left, did not use it. |
| Globs | `{tmp/,/private}`, `**/`, `**` in braces, the source's path and its form with brackets. A paused job of 9761f6a with such a path continues with `job resume`, but its `cp` now exits with 2. |
| Locations | `~/copy`, `s3:/bucket`, `gs:bucket`, `missing/../link`, a percent-encoded link, a work store inside the source |
| Directories | Hard links, the root's mode after an empty job, a nested completion marker, lists that name `.hopcopy/` |
| Receipts | Runs with a future start; pruning and the stated cap beside 100,000 other files |
| `--dry-run`, `verify` | Files against directories; a symbolic link to S3; an unreadable directory; a job during `verify` |
| Numbers | `1,5TB`; `20.000` in a semicolon-separated file |
| Returned segments | With the source's links at 5% for 20 s, two gateways logged a return, and both copies were equal to the source |

Two entries of the changelog were not tried: the deletion of a marker when a job lists again after completing one destination, and the repeated reads of an edited large object. No speed claim was measured.

### Finding: some globs with a full path are accepted

The changelog says that an `--include` or `--exclude` that starts with the source's path is rejected. The check compares only the start of a rule, and only with the resolved path. Each of these exited with 0:

| Arguments | Result |
|---|---|
| `REGION=/x/alias --exclude /x/alias/private`, where `alias` is a symbolic link | `private/` was copied |
| `REGION=/x/src --exclude '{/x/src/private,/x/src/tmp}'` | Both were copied |
| `REGION=/x/src --publish-last /x/src/A` | 20 of 100 objects were published after `A`; none with `/A` |

The first count for `/A` was 1, because the trial's `find` also matched `.hopcopy/fences`.

### Finding: the rate stays low after slow links recover

A job of 1.5 GB was planned at 0.96 Gbps and 12.5 s. After 3 s, `cluster link aws:source '*' --rate-factor 0.05` slowed it for 20 s. The job tried two of the four slow links again, planned 0.19 Gbps, and did not replan in its last 33 s. It took 75 s and 64 s in two runs, which ended at 0.26 and 0.20 Gbps. 9761f6a took 66 s in one run, so this is not a regression. All copies were correct and within the cap.

### Review of changed tests

Every change to an existing test since 9761f6a was read. No test was deleted or skipped, and no seed or limit was relaxed. Most changes are renames or added cases.

| Change | Assessment |
|---|---|
| cf92c27 measures clock offsets | Stricter. The offset bounds are correct for the assumed drift. The allowance fell from 200 ms to the measured 20 ms, at most 100 ms, and two exemptions now need a certain order. One machine still allows no skew. The checker passes if no job got a stated cap, and only logs that count. |
| The simulator's gateways return a segment that they have not started after 1 s | This changes the workload of every schedule, but no check. With the return disabled, the package's other tests also pass. |
| A failed simulated job may lack its sentinel | Applies only to the new schedules with sentinels, where it requires the absence |
| `TestReadErrorIsNotTreatedAsAbsence` opens the table before it injects the error | As strict. A mutation that ignores the listing error in `OpenTable` passes the old test too, and all of today's tests in `receipt` and `listing`, which do not cover that branch. |

Mutations of this check's records confirm that the checker detects a misordering. The counts are violations in 9164 and in 9165.

| Mutation | Sentinel | Done means verified |
|---|---|---|
| Offsets ignored | 860, 68 | 0, 0 |
| West's scans delayed by 0.2 s | 1, 3 | 6, 20 |

## Tenth check, of 2b35bd7

This is a model-run check by a checker that wrote neither the product nor the tests. The audit found no violation, and no run was repeated. Trials outside it had one finding, which does not concern the four promises. No speed claim was measured.

### Audit

The layout, faults and clock offset are the ninth check's.

```sh
# On each of three 8-core VMs
audit.test -test.v -test.parallel 16 -seed SEED -binary PATH -previous-binary PATH -record DIRECTORY
# The clients of two clusters on the same 11 VMs; the other roles are as in docs/guarantees.md
audit.test -test.run Separate -role client -seed 9174 -objects 8000 -bytes 1500000000 -jobs 10 ...
audit.test -test.run Separate -role client -seed 9175 -cap-per-gb 0.01 -bytes 800000000 -jobs 9 ...
```

| Seed | Layout | Jobs | Events | Result |
|---|---|---|---|---|
| 9171 | One machine, 51 faults, upgrade from 783e7e4 | 37 | 41,593 | 27 tests pass; the longest took 220 s of its 300 s |
| 9172 | One machine, 47 faults, upgrade from 85e5831 | 37 | 48,079 | 27 tests pass; 290 s |
| 9173 | One machine, 50 faults, upgrade from 9761f6a | 37 | 39,111 | 27 tests pass; 216 s |
| 9174 | Separate machines, ample caps | 10 done | 11,235 | No violation; uncertainty 16.1 ms |
| 9175 | Separate machines, lowest caps | 9 done | 15,721 | No violation; uncertainty 17.2 ms |

All five power losses of the source hit a running job in 9174; in 9175, two did, and one hit a listing. `hopcopy verify` passed at both destinations. Four jobs got a stated cap after the last fault, and spent 95% of it. The only pause came at the end of the one-way partition, and named a link between its sides.

The sentinel trial found 1,000 of 1,000 files in west when it was intact, deleted and emptied.

### Installation and examples

Both installation trials, the 49 examples and the docs' 27 `go` commands, with reduced sizes, passed. `go run ./cmd/hopcopy demo && scripts/test` passed in a fresh clone on two cores in 12 min 53 s, with the local bucket servers on `PATH`. Not run: `useradd`, `systemctl`, the cloud CLI scripts, the 1 TB object, the benchmarks at full size, and the macOS and arm64 binaries.

### Region lists when a `cp` attaches

Each job copied 300 MB to two destinations, with the relay regions `aws:ra` and `aws:rb`, and was paused after 2 s. All nine trials behaved as documented, and all copies were equal to the source.

| First `cp` | Second `cp` | Invoice |
|---|---|---|
| `--deny-region aws:ra` | `--allow-region 'aws:*'` | Nothing in `ra`; also without the pause, after the loss of the coordinator's state, and after an upgrade from 9761f6a |
| `--allow-region aws:rb` | No region flag, or `--deny-region aws:rb` | Nothing in `ra` |
| `--allow-region '*' --deny-region aws:ra` | No region flag | Nothing in `ra` |
| `--allow-region aws:ra` | `--allow-region '*' --deny-region aws:rb` | Nothing in `rb` |
| `--allow-region aws:rb --deny-region aws:ra` | `--allow-region '*'` | Both regions |

The one existing test that 2b35bd7 changes only gains assertions.

### Finding: globs are compared only with the normalized absolute path

The ninth check's three commands now exit with 2 and suggest the relative glob. So do nested braces, a `file://` source and a symbolic link in a parent directory.

The limits in 2b35bd7 say that a glob that starts with the source's path "as written" is rejected. The check first makes that path absolute and normalizes it, and it does not expand braces. Each of these exited with 0 and copied `private/`:

| Source | `--exclude` |
|---|---|
| `src`, `./src` | `src/private`, `./src/private` |
| `~/data` | `'~/data/private'`, quoted |
| `/x//src`, `/x/home/../src` | `/x//src/private`, `/x/home/../src/private` |
| `src` in `/x` | `'/x/{src/private,src/tmp}'`, `'{/x/src,/other}/private'` |

`/x/src//private` is rejected, but the error suggests `//private`, which is accepted and matches nothing.

## Eleventh check, of 69726324

A model that wrote none of the code tried each group of the known bugs of `b480bf6a`, and the features that no check had seen. It used its own scripts on real processes, on one machine whose load average was 50 to 200.
Most cases ran once. No trial showed a partial or wrong object, a bill above a cap or a budget, or a leak. There are four findings, and none concerns the four promises.
"Counts agree" compares the status, the data that the page fetches, and the report's rows. No page was rendered.

| Group | Trial | Result |
|---|---|---|
| A | During a copy: a directory work store unmounted for 3 to 15 s, or replaced and declared lost; it and the coordinator rolled back; a work bucket emptied, or only its manifests | Commands name the missing store, a declared loss forfeits the cap, and the copies are right. **Finding 1** |
| B | A partner edits or creates 43 of 300 keys while the job replaces them, and the destination's gateway dies | Exactly those keys fail, and the edits stay |
| C | A source's mount and both records of it removed; the source or the destination unmounted for 12 s under `--delete` | Nothing of a missing mount is deleted before `--confirm-mounts`. A listing that began without the mount keeps its copies, and warns |
| D | A pause and a cancel while the work bucket answers writes with 503, then a loss of state | The stop is shown only after the outage, and holds |
| E | `--deliver-once` to S3 and Azure, with 3% of the writes applied up to 12 s late, 3% unanswered, two kills, and a partner that takes each object | Each of 150 objects arrived once, and none failed |
| F | A job that fits only if compressed; its stated cap; an impossible deadline; a link at 25% under a deadline | Refused; done; refused; `floor_missed` |
| G | Deletions, a rename, edits, an equal foreign file and a FIFO in one paused and resumed job | Counts agree |
| G, 463 | 26 cancels after a lost gateway, with keys that fail in transfer. The gateway died while the reply to its `.failures` write was withheld, while it was cut off from the coordinator, or at random. Some had sentinels, a pause, a resume or the least cap | Counts agree in all, also after a later loss of state. `b480bf6a` fails the first variant in two of two runs |
| G, 463 | 11 more, with a loss of state before the cancel | Five agree. Six differ, as documented: the five whose output was kept have `has_inexact_counts` |
| H | Nine jobs with a link at 5-20% for 80 s, 1 to 4 VMs and one or two destinations. Some had a kill, a cut, a restart or a partial recovery | No false recovery. `bytes_delivered` never fell, and never stood still while 2 MB arrived. **Finding 2** |
| I | A second write through a mapping on tmpfs; two sentinels, of which one cannot be written | The write is copied. Neither sentinel appears |
| J | 451 in three forms, 452, 453 in three forms, 455. The rest of the group was not tried | All as documented |

| Feature | Trial | Result |
|---|---|---|
| `--archived restore` | Six jobs from three S3 tiers at both speeds, and three from Azure, seven of them at the least accepted cap. Kills, lost replies, a loss of state, a cancel, copies that expire. A proxy emulated the archives | At the least cap, a fault paused some jobs, and the stated cap finished them. Only an expired copy was restored twice. The spend covered the S3 fees at list prices. No early sentinel, and no hot copy left in Azure |
| Bucket policies | A proxy that requires an ACL and SSE-S3, with kills, a freeze, replacements and `--deliver-once` | `doctor` and `cp` name exactly the missing settings. With them, no request was denied. **Finding 4** |
| Frozen coordinators | An attached `cp`, for 75, 85 and 108 s | Done in the first two. In the third `cp` exits with 1 after 105 s, and the job finishes. Nothing was copied twice |
| Bucket outages | Twelve of 40 s: errors, resets, hangs, and errors for applied requests. They hit the source, the work store or a destination, from the listing to the release of the owner record | Done at most 18 s after each, with exact counts and no upload left |
| A rented coordinator with its standby | Destroyed, hung, frozen or cut off, attached and detached; once twice in a row | All eight done, with equal copies, no VM left, and the VMs' invoice below the spend |
| Monthly budget | Eight killed local commands. On the fake cloud: killed commands, lost coordinators, concurrent jobs | Spend and invoice stayed within it |
| A remote as the work store | `cluster up`, `work-store init`, `coordinator` | Exit code 2, and nothing is created |

### Findings

These describe 69726324.

1. **A running source gateway writes to the mount point of an unmounted work store**, in all five trials with a real unmount. It wrote up to 124 files there: a new manifest and the sender's records.
   After the remount the job ended with right copies and counts, but `history` showed up to 131 of 500 verified copies as `unconfirmed_copy`, and 22 of 100 deletions as `unconfirmed_deletion`.
   [Fixed](work-store-identity.md#gateways-wrote-to-the-mount-point); the same script then passed.
2. **A healed link can stay the reported bottleneck.** With one destination, `link_recovered` came within 5 s. With two direct destinations the link is planned at half of its estimate,
   so it must deliver 97% of that plan in three consecutive windows. That took 20, 85 and 218 s, while the job ran near its plan. The load may have contributed.
   There was no event after a restart of the coordinator, or for a link that the plan no longer used; the bottleneck was right in both.
   [Fixed](slow-link-reports.md#a-healed-link-stayed-slow), except for the unused link: the event came after 8 to 17 s in four such jobs, and after 9 s in one with a restart.
3. **A job counts its own writes as `adopted` after a loss of state**: 163 to 258 of 401 in six jobs to Azure and S3, and none in one to Cloud Storage. `objects_new` omits them.
   This is the [second listing's case](copies-without-receipts.md#own-writes-that-were-counted-as-adopted). No key was written twice, and `--delete` removed them in the two jobs that tried it.
   Seven jobs to Azure with kills, freezes, pauses or lost replies, but no loss of state, had none.
   They still count as `adopted`, 223 in the repeated trial, but the status now has `has_inexact_counts`.
4. **An empty directory fails on MinIO with SSE-S3**, in every job after the first and in `verify`. That server gives the marker another ETag in `HEAD` than in `GET`.
   [Fixed](bug-103-etag-forms.md#two-etags-of-one-directory-marker); the same script then passed.

Two alarms were errors of the scripts, which were corrected: they took the page's `replaced` for a status, and looked for `has_inexact_counts` in the job instead of its destinations.

## Review of the changes after 69726324

A model that wrote none of these commits read them, apart from the renames, the moved fixtures and the benchmarks. It started no cluster.
`go test -race` passed for `gateway`, `gateway/destination` and `job/receipt`, and for the model's seeds 1300001-1300100.
The model needed `GOMAXPROCS=1` for that: with more, the Go runtime crashed in a timer of a `synctest` bubble, before any race was reported.

| Change | Result |
|---|---|
| Overlapping requests at a job's start and finish | Each change still follows its fence check, and the marker its record. **One finding:** the receipts were listed while an intent could rewrite one. [They are now listed again](request-sequence.md#second-round) |
| No lookup of one key per receipt file | The object step requires each key of the pass, also with a file list, globs, directories or deferred keys. The lookup remains with failures and in an early check |
| Withdrawn keys; the reserve of a cancel; sentinels; the work store's identity; throttling; slow links | No finding |
| Separation under a binding cap | It changes plans, and no limit of the ledger. A postponement ends by half of the retry timeout |
| `job report --destination` | It shows `done` without a marker if keys failed only elsewhere. That includes a destination whose last comparison found no gateway in time, so that only its receipts were counted. Fixed: the job's reason now names that timeout, and then no destination without a marker is `done`. A flag for each destination would be more exact, but needs a new field in the records |

| Changed test | As strict? |
|---|---|
| `TestConcurrentJobsStayWithinEachMonthsBudgetUnderFaults` | **No.** Its floor fell for each seed with a paused job, in one from 50% of the budget to 5%. Now only seed 1 has a lower one, of 36% |
| The histories of listed sentinels, and their oracle | Stricter: the copy must stay |
| The oracle of results and of a watch | Yes. A refusal is accepted only without a route, and only a job for a parent directory covers a run too |
| The model's jobs after a withdrawal | They pass `--resend-withdrawn`, so only unit and end-to-end tests check the refusal |
| The test of bug 135 | Stricter: it also requires the remedy. The test that matched known issues to tests had nothing left to match |
| `TestExhaustedDescriptorLimitIsNamed` | Yes for the new refusal. The warning of a running cluster now has only a unit test |
| `TestListingResumesAfterACrash`, six slowed copies, the held rental, `TestKilledCommandReservesNoBudgetFromTheNextOne` | Yes. No assertion changed |
| Two tests of the heuristic solver | Yes. They keep their problems and tolerances |
| `.ci/run` | It runs the same tests. Property tests get no new cases there |

The fourth promise now says "a verified one", which is the original requirement. The conditions of a cancel moved from the known issues to the limits.

## Twelfth check, of 4f0a0f57

A model that wrote none of the code listed the promises anew from the requirements, the README and `docs/`, and checked them with its own scripts on real processes.
It used one machine, whose load average was 40 to 560, and 1fe51525, 6b60b505, 7bdfabcf and 4f0a0f57. No trial showed a partial, wrong or lost object, an early sentinel or marker,
a withdrawn key that was sent again, or a bill above a cap or a budget. There are four findings, and none concerns the four promises.

### Promises

| Promise | Check |
|---|---|
| An object is absent, its previous version, or complete | Every destination was read about once a second during each job |
| A done job has every selected object at each destination, and the exit code matches the state | Comparison with a model of the filters, `--existing`, `--delete` and `--deliver-once`; `verify` as a job |
| A job's invoice is at most its spend, and that at most its cap. All jobs stay within the monthly budget | The emulator's invoices, by job and in total, and `cluster spend` |
| No crash loses an object or recopies a verified one | The repeated command must finish. `history` may show no copy of an unchanged key; writes were not counted |
| A new sentinel follows its directory, and the old one is removed before a change | The same samples, and the order of requests at a proxy |
| The marker is removed before the first write, and follows the data and the delivery record | The same |
| A paused or canceled job writes nothing more, and a cancel leaves no staged data | Two samples after each stop; staged files and open uploads |
| An edited copy stays unless `--existing replace` is given, and a taken one is not sent again with `--deliver-once` | Partners that edit and take objects between jobs |
| Withdrawn keys stay withdrawn | An outdated delivery file after each withdrawal |
| A watch delivers each run, also after a kill or a cancel | The contents of the new runs |
| `history` lists each delivery and deletion | Comparison with the destinations before and after each round |
| A partner's report has its own state, and nothing of the others | Its text and JSON were searched for their names, regions and keys |
| An unmounted work store is not written; other partners outlast one's outage; a healed link is reported, and a slow one is not | The directed trials below |

### Seeded sequences

A sequence has three or four partners in directories, versitygw, Azurite and fake-gcs-server, with up to 150 ms of mean latency, uneven objects of up to 21 MiB, and one or three coordinators.
Each round is a root job, concurrent `--directory` jobs with priorities, a watch, `--files-from`, `--supplier` or a withdrawal. All use `--delivery`, `--publish-last` and a budget;
the seed adds `--complete-only`, `--deliver-once`, `--delete` and an `--existing` mode. Faults start at a random time or at a chosen request, such as the claim, the delivery record or the marker.

| Commit | Sequences | Rounds | Jobs | Faults |
|---|---|---|---|---|
| The first three | 17 | 80 | 197 | 123 |
| 4f0a0f57, with new seeds | 11 | 72 | 155 | 106 |

The faults were 53 cancels, 31 pauses, 37 kills and 33 freezes of gateways, 12 kills and 16 freezes of the coordinators, 14 losses of their state, 15 cuts and 18 kills of the command.
A few found no process or job to act on. Runs that were stopped to free the machine are not counted.

### Directed trials

Most variants ran once.

| Trial | Result |
|---|---|
| 89 kills, freezes, cancels and pauses, each at one metadata request of a small job on a slow bucket; a random part of all such requests | Order, copies, `verify`, reports and `history` are right. **Finding 1** |
| Four cancels with 166 to 257 open uploads, three with a kill or a loss of state during the cleanup | No upload remains |
| Ten withdrawals, with kills, a cancel, a loss of state, a running watch, and paused or queued older jobs; then 12 wider `cp` commands and a restarted watch. Also 15 cases of reordered rules, nested roots, a dry run, a link and another cluster | No withdrawn key returns |
| Five cancels of a paused job after other jobs had spent the budget | No staged data, and over 99.5% of the budget spent, but never more |
| A work store unmounted for 40 to 70 s in seven jobs, from the claim to the marker | Nothing on the mount point, and `history` confirms every copy and deletion |
| Reports by partner of paused, failed and canceled jobs | No leak. **Finding 3** |
| A partner's outage of 45 to 70 s, with 1.05 to 3 times the least cap | 60 MB: at 1.5 and 3 the others finish first. At 1.15 they do too, and the job then pauses; at 1.05 they wait, and it pauses. The stated cap finishes it. 900 MB at 1.15: the others continue, and the job is done within its cap |
| A lost sentinel in `--files-from` or `--checksums`, in eight forms on three kinds of store | The key fails, and the copy stays |
| A link at 5% or 15%, then healed | `link_recovered` after 4 and 23 s, and never before. **Finding 2** |
| Four queues of 16 jobs on 9 or 10 VMs, under kills, cancels and losses of state | The jobs' invoices sum to the cluster's, and none exceeds its spend |
| `--archived restore` with `--deliver-once`, `--complete-only`, `--delete`, a priority and kills | Done, with 75 retrievals for 75 objects |

Rented clusters were not tried, so warm VMs were checked only in the local cloud.

### Findings

1. **A cancel before admission can leave the owner record** if the claim's reply takes 3 s, or 2 s with `--directory`. The next job of that cluster removes it, but another cluster's job fails.
   `b480bf6a` does the same. `docs/troubleshooting.md` now states it.
2. **A link that heals in two steps is not probed again**, in three of three runs, one of them on that day's first build. The longest lasted 250 s after the heal. This is [bug 464](bug-464-healed-link-not-probed.md).
3. **With `--publish-last`, a partner's report says `failed` if a key failed only elsewhere and that partner has any deferred key**, even one that is no sentinel. It errs on the safe side.
4. **An S3 upload of `.hopcopy/complete.json`, with a part, was still open after a watch's jobs had ended**, in 2 of 20 watch rounds. One round had two cancels and a cut, and the other a kill of the source gateways.
   The copies were right. The cause is unknown: concurrent `--directory` jobs without faults left none in four runs of 30 s.

Six alarms came from the scripts, which were corrected. Each affected seed then passed.

| Alarm | Cause |
|---|---|
| A watch exceeded its timeout | The script's own cancels had taken 80 of the 150 s. The timeout now excludes them |
| Three coordinators elected no leader, in three seeds | The script deleted their directories after killing them. In the seed whose logs were kept, an attached `cp` had restarted them by then. It now deletes them while they are frozen |
| An upload of the marker remained after a kill and a cancel | The proxy had delayed the request that creates it, and an empty upload from a late request is a stated limit. Such an upload below `.hopcopy/` now counts only with a part |
| `verify` was not `complete` | It rightly reported an edited copy whose source was gone |
| A copy of 2,250 objects differed | The script listed only the first 1,000 keys |
| A copy to Azure was refused | The script had declared the wrong region |

## New seeds on `d707a491`

| Run | Seeds | Result |
|---|---|---|
| The audit, with the upgrade from `b480bf6a` | 41411 | Passed; the scenario for separate machines was skipped |
| Fault schedules on real processes | 41001-41300, in 404 runs | One failed: [465](bug-465-verified-count-dips.md). Five others stalled for 10 to 29 s, at a load of 400 |
| Simulated fault schedules | 410001-412000 in five variants, and 500 with a separation | One of 10,500 failed: [466](bug-466-backup-undoes-a-forfeit.md) |
| Model histories | 1400001-1410000 | Five failed: [467 to 469](bug-467-to-469-model-failures.md) |
