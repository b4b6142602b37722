# Do the tests of the decision catch mistakes?

The requirement: each of ten mutations of `Decide` or the sentinel machine, chosen by someone who did not write them, fails a test.
A model that had not written `internal/job/decision` chose them from its product code, before it read the tests. None was swapped afterwards.

**All ten fail the package's tests.** The model test caught two. The weak layer was the code that collects the facts: 7 of 16 mutations
there passed every test that was run. No mutation and no new test exposed a product bug.

## Method

The base is d4968fa7. All mutations were compiled into one binary with `go test -overlay`, and a variable selected one per run, so one build
served them all and no source file changed. An unmutated run of each binary passed.

| Level | Command |
|---|---|
| Package | `go test ./internal/job/decision` |
| Model | `go test ./test/model -run 'Saved\|Generated' -seeds 1-400 -shrink 0`, once per mutation |

## The ten

| | Mutation | Package | Model | Saved history added |
|---|---|---|---|---|
| 1 | `Keep` accepts another source's receipt of the same version | fails | passes | `equal-copy-from-another-source-gets-a-receipt` |
| 2 | `Provenance <= ProvenanceAdopted` counts as foreign | fails | fails | |
| 3 | A job from a copy replaces an object whose receipt names no source | fails | passes | None: the model has no old receipts |
| 4 | `--delete` tests `IsWritten()`, so it deletes a protected copy | fails | passes | None, likewise |
| 5 | A refused deletion is retried before the missing mount is considered | fails | passes | None: it has no mounts |
| 6 | `MaySetMode` permits an adopted object | fails | passes | None: it has no modes |
| 7 | A failure does not withdraw an unselected sentinel | fails | passes | `failure-withdraws-unselected-sentinel` |
| 8 | A skipped outdated sibling does not defer a sentinel | fails | passes | `skipped-sentinel-defers-its-sibling` |
| 9 | A sentinel that `skip` deferred stays deferred after its withdrawal | fails | passes | `change-republishes-skipped-sentinel` |
| 10 | An equal sentinel is withdrawn although the source is a copy | fails | fails (seed 176) | |

Each added history fails under its mutation. So the generator could in principle express 7, 8 and 9, and 400 seeds do not reach them.

## Mechanical mutations of the package

Each comparison was negated, and an ordered one also shifted by one. Each `&&` and `||` was swapped, and reduced to either operand,
as was each `|` and `&^`. Each `!` and each `case` condition was dropped, and each constant or string that a function returns or assigns was changed.
The constant declarations, such as the sets of actions, were not mutated.

| Code | Mutations | Survivors | What closed them |
|---|---|---|---|
| d4968fa7 | 352 | 44 | 31 by `reason_test.go`. 13 were in `MayRestrict`, which had no test; it has since been rewritten, with `restriction_test.go` |
| With `outcome.go` and the tests above | 438 | 37 | The same 13, 23 by `status_test.go`, and one dead condition |
| With the new `MayRestrict` and all these tests | 433 | 1 | The dead condition, `Reason == MissingCopy` in `GetStatus`, is deleted |

No other survivor was equivalent. The invariants stated actions well, but few reasons, although the search of other roots, `SelectFlags` and the
report act on them. Some actions were open too: `Inspect` could become `Check`, a withheld sentinel could fail instead of being deferred, and the
removed key of an adopted object could be omitted. The new tests are tables of cases, because an invariant that fixes every reason would repeat `Decide`.

## Mutations of the code that collects facts and applies decisions

Sixteen were chosen, one or two per file. *Packages* is the nearest package, then `gateway` and its subpackages `destination`, `source`, `reuse` and
`control`, until one failed. *End to end* is a selection of existing tests by name, run only for what both other levels had passed. The whole suite might catch more.

| | Mutation | Packages | Model | End to end | Test added, which fails under it |
|---|---|---|---|---|---|
| 11 | `inspect`: any version counts as corrupt once one was | passes | passes | passes | `edit-of-corrupt-copy-survives` |
| 12 | `evidence`: another source's unfinished job counts as a writer | passes | passes | passes | `write-of-another-source-without-receipt-survives` |
| 13 | `evidence`: an intent or another root's receipt matches by size | passes | fails | | The test of 21 |
| 14 | `comparison`: `IsWrittenIfEqual` applies to unequal content | passes | fails (seed 76) | | |
| 15 | `reconcile`: directories search no other roots | passes | passes | passes | `TestJobsOfNestedDirectoriesAcceptEachOthersReceipts` |
| 16 | `receipt_flags`: a canceled deletion counts as retired | fails | passes | | |
| 17 | `source_copies`: a `.hopcopy` above a directory's root is ignored | passes | passes | fails | |
| 18 | `absent`: keys below an unreadable directory count as removed | fails | passes | | |
| 19 | `removed`: unselected keys count as removed | passes | fails (seed 2) | | `delete-keeps-unselected-copy` |
| 20 | `publication`: a chunk without conditions writes unconditionally | fails | fails (seed 208) | | |
| 21 | `intent`: a first copy never gets an intent | passes | passes | passes | `first-upload-without-receipt-is-replaced`, `TestIntentAttributesAFirstCopyInAStoreWithoutProvenance` |
| 22 | `other_roots`: a receipt from any source is accepted | passes | passes | passes | `nested-root-rejects-receipts-of-another-source`, `TestJobsOfNestedDirectoriesRejectTheReceiptsOfAnotherSource` |
| 23 | `withdrawal`: no receipt is stored before the deletion | passes | passes | passes | `TestInterruptedWithdrawalDoesNotCountAsAConsumption` |
| 24 | `SelectFlags`: an equal object that appeared meanwhile is the job's own | fails | passes | | `TestFlagsClaimAWriteOnlyIfNoOtherProgramMayHaveMadeIt` |
| 25 | `GetProvenance` ignores `FlagFromCopy` | passes | passes | passes | `TestProvenanceFollowsTheSourceAndFlagsOfAReceipt` |
| 26 | `migration`: a vanished key becomes a source failure | fails | passes | | |

Seven passed every level: 11, 12, 15, 21, 22, 23 and 25. Four of those (11, 12, 22 and 25) would overwrite or delete what the job must keep.
Sixteen is a sample, so that rate suggests that this layer has more untested conditions.

## Wrong guesses

- The first history for 11 used `edit`, and failed without any mutation. That looked like lost data, but `edit` does nothing to a corrupt object.
  `put` does change it.
- The first history for 1 passed under its mutation. Two `put` steps apparently get different times, and so different versions. Two actions of one
  trigger get the same.
- A new end-to-end test for 17 was dropped, because `TestSwappedJobsKeepTheOriginals/subdirectory` already fails under it.
