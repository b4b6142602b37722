# Whole jobs against a model, in virtual time

## Problem

No test ran the real coordinator with real gateways in one process. Each rule had the examples that its bugs had left, on real
processes, and the one random test ran four jobs without `--existing`, `--deliver-once`, archives or swapped jobs.
`test/model/README.md` describes the result. A model wrote the oracle from the documentation, before it read `Decide`.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How stores get into the process | One global replacement of the bucket providers. The context names the history and the caller | An opener in each `Config` needs a dozen call sites. An override in the context would reach the real SDK, and its credential chain, wherever a context is lost. That loss did occur later, for a peer's request |
| What is faked | `bucket.Client`, so fences, staged writes and retries are real. `Requester.RunExchange` meters and guards a request without HTTP | An in-memory S3 server would also cover the S3 client, but has no generations. It was not built |
| The coordinator | `coordinator.New` and `Lead`, on a map | No seam was needed |
| When a fault fires | At the Nth request of a kind | At a time: a small job copies within 200 ms |
| What the model knows | Every change of a data object, and each receipt as yes, no or maybe | Reading receipts would tie it to the code under test |
| A history | Lines of text, which the shrinker deletes and simplifies | A tree of steps needs a printer and a parser anyway |
| Latencies | A hash of a seed, the name and a count | Random ones were tried first. They make a rerun of a history another history |

## What failed

- **`sync.Mutex` stops the clock.** A goroutine that waits for one is not durably blocked, so a holder that waits for a store never wakes.
  32 of the first 200 histories hung, and 5 more on a `sync.Once` after the mutexes were replaced. `concurrent.IOMutex` and `IOOnce` use a
  channel. A watchdog outside the bubble names the next such lock.
- **Shared zstd codecs** create their channels on first use, and a channel of one bubble crashes the others. `TestMain` uses them first.
- **The first generator rarely reached a late request**: 4 applied in 1,000 histories. With fewer keys, and holds aimed at writes, 68 in 3,000.
- **The harness called `receipt.Verify`, not the command's `Tree.Verify`.** That produced a false report of a nested receipt that outlives a corruption.
- **The shrinker slid from a new failure into a known one** of the same rule. It now rejects candidates that match a known bug.

## Measurements

All on 8 cores of a loaded 32-core machine.

| | |
|---|---|
| The 1,280 default histories of a 32-core machine | 28 to 125 s, depending on the load; 3 to 4 CPU-minutes |
| Seeds 30001 to 40000, at 63185acd | 4 failures: 1 bug, which is fixed, and 3 of two limits that the manual now states |
| Seeds 40001 to 50000, at b08ebb27 | 11 failures of 7 kinds, of which 1 is fixed and 6 are in `testdata/known-bugs/` |

Each new range of seeds has found something, at about 1 history in 1,000.

Seventeen mutations ran against the second generator, with 1,280 histories each. The generated histories caught 15:

| Mutation | Failing histories |
|---|---|
| `update` replaces an edited copy; a foreign object; writes without a condition | 221; 191; 44 |
| `--delete` removes an adopted object; deletes from a copy | 2; 2 |
| A consumed object is sent again; an adoption forgets who wrote | 78; 7 |
| A deferral withholds no sentinel; a deletion withdraws none; siblings are independent | 26; 25; 14 |
| An unselected sentinel stays; a swapped job withdraws an original | 3; 8 |
| A fence keeps versions; keeps staged writes; unanswered deletions are ignored | 4; 6; 1 |
| A copy replaces an adopted original | 0 |
| `CopyConsumed` counts without `--deliver-once` | 0. No inspection returns that fact without the option |

The generator then kept swapped roles for several jobs, prefilled destinations, and got themes for sentinels. With 400 histories, it now catches
the replaced original (3) and mutation 8 of `decision-mutations.md` (3). It still misses 7 and 9, which only saved histories catch.

## Where the model was widened

Each of these is documented. The statements of the last four were written because of this test, and describe limits, not fixes.

- A late plain write creates an absent key, and a late request changes an archived object that no fence can rewrite.
- A job pauses for an unanswered request, or at a second loss.
- An intent makes equal content count as the job's own.
- A late S3 deletion removes an equal copy that another root's job has written, or whose ETag a fence has restored.
- `--deliver-once` counts as consumed what a job into another root has deleted.
- A write without a receipt counts as foreign once the source has lost its key,
- or once its own job has completed with that key deferred. In both cases the key fails by name.

## Bugs that it found

| In | Bug |
|---|---|
| The code before `Decide` | Withheld sentinels stayed `pending`. An archived source failed a key at every destination. An edited, archived copy was adopted by its metadata. A crash before the first spend mark forfeited the whole cap |
| The first `Decide` | A swapped job took an original sentinel for its own, and deleted it later. Nested roots ignored each other's receipts. A foreign root sentinel stopped all destinations. An edit during a withdrawal paused the job. A deferral lost the evidence of a write |
| Both | A late owner record failed the next job. A late receipt file revived a deleted key after compaction, so tombstones now stay for an hour. An outer sentinel stayed over a withdrawn one |
| Later | A job into a subdirectory did not repair a corruption that the outer root had recorded. The sibling of a skipped archived sentinel was published. An interrupted deletion counted as a refused one, so its repetition withdrew no sentinel |

For the late receipt file, readers could instead ignore the runs before the newest merged one. That needs a record that the merge is complete, and so a new format.

## Seeds 70001 to 80000

On `1fa91280`, 9,994 of these 10,000 new histories passed, in 117 s on 32 shared cores. One had the known bug of the required cost, which is fixed.
One replaced a partner's object that had the bytes of a deleted copy and other metadata: the intent of a failed job stayed pending behind the
tombstone of the deletion. A deletion now supersedes older intents. The other four are in `testdata/known-bugs`.

## Seeds 920027 and 951439: a list names a sentinel that the source lacks

The key fails, and the job treated it as a failed sentinel, so it withdrew the copy. With seed 951439 it did so even though a rule excluded the key.
No job could publish that copy again, so this was a deletion without `--delete`.

| Option | Result |
|---|---|
| Let the oracle accept it, and add "and no list names it" to the manual | The first answer to 920027, and a wrong one. The manual of b480bf6a promises that such a sentinel stays, and 951439 would have needed a second exception |
| Drop the key only if no destination selects it | Fixes 951439, but not the same case at one filtered destination of two |
| **The key is an ordinary failed key** (`Entry.IsMissing`) | Chosen. Its siblings and the sentinels above are still withheld. Its copy stays while the directory changes, as it does without a list |

A listed key below an unreadable directory may exist, so it remains a sentinel.

## Delivery files, restore tiers, countries and the watch

The first three are drawn from a separate generator, so every other draw of a seed is unchanged. A watch runs only its first poll, against the
real coordinator's state, and its submits are recorded and then run as ordinary jobs. A watch that keeps running submits from its own goroutines, so the model
would have to start jobs in an order that it does not choose. That was not built.

One build had four mutations: always the bulk tier, a country list that ignores the relay's, a scan of only the first level, and no check of a partner's name.
Of 300 watch histories, 16 failed for the first, at least 3 for the second and 22 for the third. A saved history catches the fourth.

Seeds 1100001 to 1103000 of the general histories passed, as did the first 400 of the concurrent and the directory histories. One of 400 watch histories failed,
in the new check itself: it required a job for `run1/lane/`, which the job for `run1/` had delivered before `run1/` lost its sentinel.
