# The last known histories of the model test

## Problem

Five histories in `test/model/testdata/known-bugs` broke a promise without losing data, and seeds 100001 to 110000 added four failures.
Each was traced with `-trace-history`. They had five causes.

| Symptom | Cause | Rule |
|---|---|---|
| A deletion has no row after two crashes | Only the previous manifest recorded it, and that pass could not list the destination | Every deletion follows a receipt with `FlagDeleting`, as those under `--deliver-once` did. That costs one read and one write per segment with deletions |
| The delayed owner record of an ended job fails the next one | The release had revoked only the finish scope of its last pass | It revokes all of them. Any record of a job that the coordinator knows to have ended starts another listing |
| A delayed creation, or an upload without a receipt, counts as a partner's object | The evidence of a write lapsed when any later job completed | The provenance names its job, whose delivery record has the source and the period. An intent stays while it is the only record of its object |
| A sibling that is withdrawn during a cancel stays `copied` | Its tombstone followed the deletion, and the cleanup's recount ignored it | A flagged receipt precedes the deletion, and the recount subtracts it |
| The status of a cancel omits a receipt | The cap was exhausted, so no gateway could count the receipts | The coordinator cannot know. The status says so, with `has_inexact_counts` |

## Later seeds

| Seed | Symptom | Rule |
|---|---|---|
| 123397 | A crash interrupted a compaction, the marker listed its remaining inputs, and a delayed request deleted one. `verify` reported a loss | A merged run names its oldest input, and the next completion merges what remains |
| 134808 | A partner's object with other metadata had the ETag that `verify` had marked as corrupt, and was repaired | A corrupt version must have the receipt's attributes too |
| 148441 | **A job was done without its last segments.** They had ended between the retirement of a key and its listed entry, where no checkpoint may stand. That entry was an excluded sentinel, so no segment followed, and the last batch was never reported | Such a sentinel ends no segment, and a listing that ends without a checkpoint is an error |
| 159706 | An archived object without a receipt was adopted by its metadata, which an edit had kept | It must also have the provider's CRC of the source's content. Without such a CRC, the metadata still decides, because a job into an archive class could otherwise not continue after a crash |
| 150922 | A task that returned a failed reuse dropped the destinations at which a lock had failed the key, which then stayed `pending` | The returned demands include them |
| 151132 | A canceled job's report had a failure that its status lacked, because the task had stored it and then lost a destination | Failures are a task's last write. A source gateway that is lost between that write and its report, in a job that is then canceled, still leaves the difference: [bug 463](bug-463-canceled-job-omits-a-failure.md) |
| 502461 | The new receipt of a consumed copy had no hash of the attributes, so a later object with other metadata was replaced | It keeps the hash of its predecessor |

Each range ran once, on the code of its time.

| Seeds | Failures |
|---|---|
| 100001 to 110000 | 4 |
| 120001 to 124000 | 1 |
| 130001 to 140000 | 1 |
| 140001 to 150000 | 9, of which 8 were one bug of the new verification job |
| 150001 to 160000 | 6, of which 2 were one bug of the sharded listing's report |
| 800001 to 810000 | 0, at "docs: state which new destinations the filter check cannot cover" |

## Options for the delayed creation

| Option | Why not |
|---|---|
| Bind the provenance to the source, and not to a job | A partner's restoration of an earlier delivery would count as hopcopy's write for ever |
| Keep every completed job among the unfinished writers for 20 minutes | A write, a listing and a deletion more in every job, for a case that arises once in 10,000 histories |
| Try the IDs of all delivery records | The listing of `deliveries/` grows with every receipt that was ever written |
| Stage every new object, so that a fence can discard it | [2.7 times the cost](bug-118-late-create.md) for small objects |

The chosen rule costs 17 bytes of metadata per object, and two or three reads for a key that is about to fail. A restoration within 20 minutes of the end of the
job that wrote that version is still taken for a delayed request. The first version of the rule yielded to any record with the object's checksum, which includes a tombstone; a saved history showed that in one of two runs.

For the intents I first wanted to keep all files while a job has deferrals. A weekly job with `--min-age` always has some, so they would never have been deleted.

## Changes of the oracle

| Change | Direction | Reason |
|---|---|---|
| Evidence of a write no longer lapses with a deferral, or with its source key | Stricter | The product keeps it now |
| A copy whose metadata was edited between jobs is not the job's own | Stricter | [Attributes in receipts](attributes-in-receipts.md) |
| The counts of a job that is canceled after a state loss are compared | Stricter | They are exact, or marked inexact and a lower bound |
| `objects_verified` and `objects_deferred` are compared with the rows | Stricter | That found `objects_deferred` without the sentinels that a failed transfer withholds |
| An archived object without a receipt need not be recognized | Wider | The table in `docs/selection.md` fails that key, and nothing can show that the object is unedited |
| A delayed request may apply after a cancel that reports a failed cleanup, until another job changes or completes that destination | Wider | Seed 117. The cap was exhausted, and a fence is a billed request. `docs/guarantees.md` assumes that a sent request may apply |
| `--delete` may keep a copy whose metadata an earlier `--delete` has found edited, although the edit was undone | Wider | Seed 150728. The oracle already allowed that for edited bytes |
| `verify` may accept content that a job above its root wrote | Wider | [Ancestors' receipts](bug-462-false-altered.md). The oracle does not require that receipt to be the newest; `TestVerificationOfANestedRootAcceptsOnlyTheNewestWriteAboveIt` does |

## Left as it is

- **`--delete` keeps a canceled job's copy that has no receipt, if the source has lost its key.** Removed keys come from the receipts. To find such a copy, the inventory would have to
  carry the keys of objects without a receipt, and the retirement to hash them. The copy is complete, and is replaced if the key returns.
- **A swapped job withdraws a sentinel that an earlier swapped job restored.** That object is the job's own write, from a source that still has the key. To leave it would announce a directory
  that is changing. The original was gone before the first of those jobs. `swapped-job-republishes-the-sentinel-that-it-restored` pins it.
- **A sentinel that cannot be removed from over a deferred object keeps its `deferred` row**, because its publication is in another segment than its withdrawal. It fails the job, and is no longer in `objects_failed`.
- **`--confirm-mounts` is not in the model**, which has only buckets, and the flag requires a source directory. `--assume-compression` has an effect only from 64 MiB, so one saved history has that much.
