# One decision per key

## Problem

A key's outcome was spread over 22 masks of `manifest.Entry` and seven functions on two machines, none of which saw all inputs. Of the
bugs filed so far, 118 came from that code. The default also destroyed data: it replaced a partner's own file, a partner's edit and
another source's delivery, and ended `done` (bug 443). To protect originals from swapped arguments all the same, it inferred the
direction of a job from receipts, regions, mounts and modification times. Each fix added a case, and bug 18 was proved unfixable in that design.

## Decision

`decision.Decide(Facts, Options)` is the only function that chooses an action. The listing, the hashing task and the retry after a failed
condition all call it. An entry stores one `Decision` per destination, and masks are derived from those only to route chunks.

| Fact | Values | Who finds it |
|---|---|---|
| `Source` | present, recent, archived, unreadable, unselected, absent, vanished, unmounted, unknown | The listing |
| `Copy` | unknown, absent, consumed, unmodified, corrupt, unrecorded, unreadable | The destination's gateway |
| `Provenance` | unknown, none, foreign, adopted, unattributed, protected, written | The same, from a receipt or other evidence |
| `Content` | unknown, different, equal, recorded | The source's gateway |
| Four booleans | other mode, from a copy, retired, deletion refused | |

That is 28,224 values of `Facts` and 32 of `Options`. The tests enumerate all 903,168 pairs against 26 invariants in a quarter of a second.

`DecideSentinel` revises a sentinel's own decision by the union of the effects in its directory: change, deferral, failure. `Siblings` counts each
effect up to two, so each sentinel sees the others' without seeing its own. `DecideWithdrawal` chooses, at the destination, between removing a sentinel,
ignoring it and locking its directory.

## Options

### Whose object may the default replace

| Option | Result |
|---|---|
| Anything, except what looks like an original (b480bf6a) | Bugs 18, 123, 439 and 443 |
| Only what has a receipt from this source | A canceled job writes objects without receipts. Its successor would fail those keys once the source changed them |
| Also write an intent for every first copy | Closes that gap with one rule, but adds a durable write before every chunk of the main job, in which everything is new. Not built |
| **A receipt, then the store's provenance, then pending intents, then the receipts of roots above and below** | Chosen. A first copy gets an intent only where the store keeps no provenance, as for a symbolic link or without extended attributes |

The order is by cost. Other roots are searched always in a directory, where that is one `lstat` per directory, and in a bucket only before a key
would fail. So in a bucket, an equal object that a nested job delivered is adopted, and `--delete` keeps it.

### When is a source itself a copy

| Option | Result |
|---|---|
| Its receipts name the destination (b480bf6a) | Fails when the origin has another path, region or endpoint, and needed a second, weaker level of protection |
| A flag in each receipt that a job from a copy writes (64) | Stays after the user removes `.hopcopy/` to make the source an ordinary one, and a retry lost it. Now only read |
| A `.hopcopy/` in or above the source's root | Loses originals that b480bf6a protects: those of a copy in a subdirectory of the source, behind a followed link, or behind a bind mount |
| **A `.hopcopy/` in or above the key's directory, with links and bind mounts resolved** | Chosen. A directory costs one `stat`. In a bucket the listing sees those prefixes anyway |

A work store's `.hopcopy/` does not count, because a source below the default state directory's parent would otherwise be a copy.
What remains: if a nested copy is removed from the source together with its `.hopcopy/`, its keys are ordinary absent keys. `--delete` then
removes those that this source wrote, and never an adopted original.

### Smaller choices

| Case | Choice | Reason |
|---|---|---|
| Another source's receipt names the same source version | Adopt, with a new receipt | Keeping it needed a second list of expected keys for the final check |
| A receipt of c4617ce, which names no source | Keep and replace, never delete. From a copy, do not replace | It may be an original's |
| `verify` finds a version corrupt | The receipt keeps that version (format 5) | Earlier releases cleared it, so a later edit could not be told from the corruption. Such old receipts need `replace` |
| Headers differ between buckets | That is other content | One rule. An object of another program with equal bytes and other headers fails by name |
| A conditional write finds another object | The next round inspects the key and decides again, at most three times | Before, `skip` listed again and `fail` failed, and equal content had a third path |
| An edited sentinel in a changing directory | Its directory is locked, and the changes fail by name | Removing it loses an edit, and leaving it announces an incomplete directory |
| A failure | Belongs to one destination | A shared cause failed keys at destinations that had them (bug 439) |
| A dry run with the default | Hashes only up to the listing's limit | It would otherwise read a whole preseeded destination on one gateway. It may therefore omit failures that the job finds |

## What failed

- The provenance of released builds names a source version, but no source. Two buckets can share an ETag, so a sentinel that one had written counted as the other's. The first fix let only another source's receipt outweigh it, and missed an object that this source had adopted. Now any receipt of the object does.
- Receipts hold no attributes, so a partner's edit of only the metadata passed as an unchanged copy, and was replaced. It is now an edit if the source's version is that of the receipt.
- Three visits per object, each on a new goroutine, made hashing in place a third dearer in CPU time. With reused goroutines it took 62.0 s against 60.8 s for b480bf6a, in one run each.
- The first version kept `mayReplace` beside the decision. It could contradict it, like the masks. `Decision.Version` now is the condition of the write.
- `dispatchOrders` was a table of 2^destinations entries, which no other code needed. It is a map now.
- A gateway test wrapped the store without its optional interfaces, so the evidence of a lost task's write was missing there. That looked like a bug of the order of evidence for a while.

## Old and new side by side

A model that had not written the decision code compared it with the binary of b480bf6a, through a throw-away driver.

### Method

Each seed builds three locations twice, as directories or as prefixes on versitygw, with 18 keys in five directories. It then draws eight jobs, and
between them edits, deletions, `chmod`, `touch` and `verify` at any location. A job is forward, swapped, chained or from a second source, has the root or
a subdirectory, may be canceled in transfer, and draws `--delete`, `--publish-last`, `--deliver-once` and `--existing skip` or `fail`. One set of locations gets the old binary.
The other gets the new one, in half of the histories only after two or four jobs of the old. A history pairs the two defaults, or the old
`revert` or default with the new `replace`.

After each job the driver compares the exit code, each key's content, mode and report row, and, until the first difference, the counts. A key is compared until its first
difference, so that one cause counts once. Rules sorted the differences into kinds; samples of the kinds, and the differences that no rule matched, were read with their histories.

| | Before the fixes | After, on new seeds |
|---|---|---|
| Histories, and those with a bucket | 212, 114 | 130, 77 |
| Jobs of the new binary | 1,384 | 833 |
| Keys and directories compared after those | 21,573 | 12,634 |
| Differences | 872 | 580 |
| Jobs with another exit code, and those without a differing key in their history | 308, 0 | 175, 0 |

### Differences

| The new build | Before | After | Verdict |
|---|---|---|---|
| Fails a foreign object | 151 | 96 | Intended |
| Fails an edited copy | 85 | 52 | Intended |
| Fails an adopted object, from a copy | 20 | 7 | Intended |
| Fails a change below a foreign or edited sentinel | 6 | 7 | Intended |
| Keeps a copy despite `--delete`, because the source is a copy | 19 | 16 | Intended |
| Keeps the mode or time of an adopted object, or adds no permission from a copy | 40 | 26 | Intended |
| With `replace`, overwrites, sets a mode or republishes where the old default refused | 88 | 41 | Intended |
| Replaces, deletes, withdraws or restricts its own delivery, or sets its mode, where the old build did not, mostly across nested roots | 22 | 6 | Intended |
| Withholds, keeps or publishes a sentinel as a result of these | 30 | 28 | Intended |
| Reports a withheld sentinel as `deferred`, not `pending` | 29 | 30 | Intended |
| Reports `adopted` for `unchanged` or the reverse, with equal trees | 284 | 160 | Intended. Which receipts need a successor has changed |
| Has or lacks a row `removed_at_source`, with equal trees | 15 | 29 | Intended |
| Copies the mode 0750 as 0700 | 12 | 9 | Another change: a copy lacks the source's group |
| Differs in a canceled job | 45 | 73 | Not comparable: the two cancels arrive at other points |
| Records the origin's sentinel as its own write | 9 | 0 | **Bug** |
| Narrows a directory of the origin | 4 | 0 | **Bug** |
| Fails the whole job for a foreign or edited sentinel of the root | 10 | 0 | **Bug** with several destinations, which `test/model` also found. No history of the second run reached it |
| Leaves the sentinels of other directories `pending` beside a locked one | 3 | 0 | The documented reach of a failure in transfer. No history of the second run reached it |

### Bugs

| Bug | Cause | Fix |
|---|---|---|
| After a swapped job with `--publish-last` had restored a file, the next one replaced the origin's sentinel | The withdrawal rightly kept the equal sentinel. The publication then wrote an intent, failed its condition, and took that intent as proof of its own write | From a copy, a sentinel task inspects before it sends |
| A swapped job gave the origin's directories the copy's narrower modes | `Restrict` ignored whose files a directory holds | `MayRestrict`: from a copy, only above an object that this source wrote |
| A source that is a share of the destination's subdirectory got the advice to use `replace`, not the overlap error | The probe covered only directories that the job writes to, and the key now fails instead | It also covers those of failed keys. An existing test found this |

The first fix of the directory modes applied only to `skip` and `fail`, on the wrong guess that the old default narrowed an origin's directories too. It did so only where it
restored a file. The price of the rule is that a chain no longer restricts a directory that holds only adopted files.

### What the old build protected and the new one does not

A sentinel that a job from the copy has restored is that job's own. A later swapped job withdraws it if a key of its directory fails, where b480bf6a kept it
in a recognized origin. The copy still has its content. The destination's facts equal those of a chain, which must withdraw it, so only an inference of the direction could separate the two.

The driver ran no crash, no second destination, no symbolic link and no large object. `test/model` has crashes and several destinations.

## Size

The measure is the lines of the Go files, without tests, of `gateway/compare`, `job/manifest`, `job/decision` and `job/migration`. The goal was a quarter below 8,640.

| Commit | Lines |
|---|---|
| b480bf6a | 8,640 |
| "docs: give the figures of 252 gateways with the present pacer" | 8,639 |
| With `--complete-only`, `--delete-excluded`, directories, restores, suppliers, the sender's record and copies without receipts | 9,908 |
| After the simplifications below | 9,779 |
| The same, with the other code that has moved out | About 10,400 |

The goal is missed by 1,139 lines, and the measure flatters. The readers of a pass and of the previous passes, 427 lines of b480bf6a, are now 607 in `job/shard`,
which also hold their support for shards. The buffer pool has 25 in `base/pipeline`. Neither was counted above.

A second reading, by a model that had written none of the code, found only this to remove without a change of behaviour:

| Simplification | Lines |
|---|---|
| Each open directory holds its own sentinels, in place of a tracker with four callbacks and a list that was searched by depth. One function each for a demand's source reads and uploads | 73 |
| The page fetcher is part of the inventory reader. No type for a dry run's space, no conversion of failed prefixes, and one function each for searches, masks and a key's directories | 56 |

The old and the new segmenter gave equal segments, summaries and checkpoints for 1,500 random listings, with resumptions, overflows and two shards. Only the order of a checkpoint's open sentinels
differs: it is now by depth. `BenchmarkRun` (`empty`, `unchanged` and `edited`, 1,000,000 keys, no delay) ran alternately on a loaded machine, so only its CPU time can be compared:

| | Old, CPU seconds | New |
|---|---|---|
| `SelectMask` calls `FindMask` with a closure | 32.0, 31.9, 30.7 | 34.5, 32.4, 34.6 |
| It keeps its own loop | 32.1, 33.1, 32.6 | 32.0, 32.7, 30.5 |

These whole files serve what b480bf6a did not have. Without them the four packages have 8,568 lines. That is no way to meet the goal, and it omits those features' lines in shared files.

| Feature | Files | Lines |
|---|---|---|
| Reading the segments of released builds, which was part of the codec | `migration` | 193 |
| `--complete-only` | `complete_only.go` | 189 |
| Restores, access tiers and the checksums of archived copies | `restores.go`, `archived.go` | 186 |
| Copies without receipts | `unrecorded.go` | 179 |
| `--delete-excluded` | `excluded.go` | 112 |
| The sender's record as evidence | `senders_record.go` | 85 |
| Mount records at the destinations, and `--confirm-mounts` | `mount_records.go` | 76 |
| Sentinels of directories that span shards | `spanning.go` | 68 |
| Other tools' directory markers | `directory_markers.go` | 47 |
| Size limits in the listing | `size_limit.go` | 42 |
| `--directory` | `directories.go` | 34 |

These would save more, and each costs something:

| Candidate | Estimate | Cost |
|---|---|---|
| `store.Hasher` for the package's own | 130 | Its memory bound, and the share of a large object that the fleet's hashing needs |
| One list per `ListRemoved` reply | 25 | A round trip for every 4,000 removed keys |
| No evidence by time (`WriteRecognizer`) | 25 | The unreceipted writes of a job that an earlier release paused would never be deleted |
| One function that both reads and writes an entry | 30 | Indirect access to each field, on the path of every listed key. Not built |
