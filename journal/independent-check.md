# Independent check of the promises

This is a model-run check by a checker that did not write the product. It took the promises from the README, the docs and the project's stated requirements, and wrote `test/audit` before it read any product code. [Guarantees](../docs/guarantees.md) lists the promises. The same checker then wrote the two fixes below, so those had no independent review.

## One machine

`go test ./test/audit -v -parallel 16 -seed SEED -record DIRECTORY`, on 16 cores of a shared AMD EPYC guest. These are all runs.

| Commit | Seeds | Result |
|---|---|---|
| 9bdb755 | 7101 | Findings 1 and 2; no violation of the four promises |
| 30e544e, with both fixes | 7101 | Pass, 74 s |
| 7125366 | 7102-7105, 7107 | Pass; three seeds ran at once |
| 7125366 | 7106 | One scenario reached its 5-minute timeout during cleanup, after a load average of up to 790. Its four jobs were done and its record had no violation. It was not rerun, and the timeout was not changed. |
| cf33c7e | 7301-7303 | Pass: 45 jobs, 72 faults, 27,692 recorded events |
| 1914c1f | 7501 | Pass, 74 s on 28 cores; repeated by an author of the product |

## Separate machines

Commit cf33c7e on ten VMs at MTU 1500, deployed as a pool: three coordinators, a source and two destinations with two hosts each, and four relays. Each run is a first copy and two overwriting copies: `audit.test -test.run Separate -role client -seed SEED -bytes BYTES -jobs 3`, with a scanner on each destination. A power loss discards unsynced writes.

| Seed, size | Faults, in order | Job times | Events | Violations |
|---|---|---|---|---|
| 7401, 800 MB | Power loss at west, then at the leader; two relays paused; a coordinator and east partitioned; a relay destroyed; a coordinator paused; power loss at east, then at all coordinators and west | 72.6, 39.4, 46.2 s | 3,694 | 0 |
| 7402, 600 MB | One-way cut from the source to all relays; west paused; all coordinators partitioned from each other; a coordinator destroyed; the source partitioned; power loss at east | 79.8, 60.0, 43.3 s | 4,023 | 0 |

`hopcopy verify` passed at both destinations after each run.

These runs say little about the cap: a pool has no invoice, and no job spent a quarter of its cap. The source machine held the client's record and never lost power. The coordinators did not share the work store, so spend marks were not tested. The processes ran without systemd.

## Findings

### 1. `verify` reported an intact copy as altered after a done job

A job published a new version of a file and was paused before the segment's receipt. The file was then deleted from the source. The resumed job was done, but the previous version's receipt stayed in force. `verify` exited with 1 and said that the next `cp` would repair the object, which no `cp` could.

| Option (only the last was built) | Assessment |
|---|---|
| Prune every mismatching receipt of a key that the source lacks | Also erases the only evidence that an archived copy was altered |
| Write each segment's keys to the destination before sending it | Complete, but adds a round trip, a write and the keys' egress to every segment |
| Mark the keys that fail in transfer, and prune only those | No message unless an object fails; one more listing request when a job completes |

The fix was partial, and [intents](overwrite-intents.md) have replaced it. At the time: a job that is canceled, or loses its manifest or state, never leases the segment again and marks nothing. The false report can still occur then; this follows from the code, and the audit has no such scenario. It is a documented limit. The interleaving is rare, so a passing seed proves little: `TestOverwriteWithoutAReceiptVerifiesAfterTheSourceDeletesTheKey` constructs the state.

### 2. `cluster link` and `cluster down` printed nothing with `--json`

They now print `{}`.

## Examples in the docs

At 30e544e, the `hopcopy` examples of the README and of the usage, weekly runs, local cloud, planner, profiles, monitoring and API pages ran as a user without root, with the paths replaced. All passed. The bucket, systemd and provisioner examples, the Prometheus configuration and the `go` commands were not run, and the synthetic example ran with 9,000 objects. The audit itself uses directories only.

## Changed fault tests

Both were reviewed by reading the change.

| Test | Change | Assessment |
|---|---|---|
| `TestKernelCountersStayBelowLedgerUnderPacketLoss` (43c9378) | Comparisons start at the first committed money | As strict for the job's traffic. Until then every host must be idle, and the earlier heartbeat bytes still count in all later samples. |
| `TestListingResumesAfterACrash` (cf33c7e) | Counts first segments only in pass 1 | As strict about resuming: a restart within the pass gives two first segments, and a new pass before admission gives an event. It no longer bounds the passes after admission, of which one is documented behaviour. |
