# Swapped arguments destroyed originals whenever the origin was not recognized

Closed by [one-decision-per-key.md](one-decision-per-key.md). `TestSwappedJobsKeepTheOriginals` replaces the tests named below.

- **Found by:** A model testing the product.
- **Symptom:** With a renamed origin, another region or endpoint, a real bucket on a local cluster, the parent of the copies,
  unreadable receipts or a restored copy of c4617ce, a swapped job replaced edits, deleted restored files and was `done`.
- **Cause:** An original was protected only if a readable receipt named the destination. Every miss and every read error meant
  "replace".
- **Fix:** The burden of proof is reversed. If the source is a copy, only a receipt of an ordinary delivery from it permits a free
  replacement. Other receipts get `FlagFromCopy`, also in intents. The listing records the copies below the source in the work
  store. Recognition remains, but only to tell `FlagCopiedBack`, which keeps the origin an ordinary source, from the new flag.
- **Rejected:** One flag for both cases: the end of a chain would look like an origin, and a job from it would overwrite the
  middle. Probing each directory for `.hopcopy`: one request per directory in a bucket. More spellings of the origin: each leaves
  another miss.
- **Cost:** A chain, or a source that also receives deliveries, needs `--existing revert` to repair or delete. Its tasks ask for
  the history of each existing key. Each source gateway lists the work store once per pass, and the metadata of each ancestor in a
  bucket. The limits are in docs/selection.md.
- **Test:** `test/e2e/originals_test.go`. `TestCopyOfACopyIsRepairedAndDeletedOnlyWithRevert` now expects a refusal before its
  repair, because a restore has the same inputs.
- **Other triggers:** Later tests found a canceled copy-back whose intents lacked the flag, a `--server` client without an endpoint,
  and a first job that was canceled before any receipt. The fix covers them. The last one also showed that a bucket could not
  list its whole metadata directory, so its receipts counted as unreadable.

## A second test of the fix

A model that tested the first fix found these. Each has a test in `test/e2e/originals_test.go` or `internal/store/storetest`. That of
the crash is `TestChainCountsTheWriteOfALostTaskAsItsOwn`.

| Find | Change |
|---|---|
| No receipt of a bucket source was read, so one without a marker was unprotected | A bucket lists its whole metadata directory |
| A restored subdirectory made its parent's weekly job keep and refuse | The listing reads each nested root's sample, and ignores one that was only copied back |
| `--delete` kept objects silently | The destination reports each case, and the listing warns |
| A restore of a chain's middle made it an ordinary source | Its receipts keep `FlagFromCopy` beside `FlagCopiedBack` |
| A followed link hid a copy | The link's directory becomes a nested root |
| A chain refused to update what it had adopted | An object that is unchanged since the last job from this source is replaced, except in a recognized origin |
| After a crash, a chain's own writes counted as adopted | Only an equal object that a conditional write has met does |
| A conflict at one destination withheld the key from the others | The task then fails it at that destination only, after its egress is paid |
| A chain dropped a whole mode update that added one bit, and no later job applied it | The update is restricted instead, and `FlagKeptMode` makes a job that may set the mode compare it |

Two refusals remain as the cost of failing closed: an update after the chain's middle has moved, and one of an object that a
canceled job wrote without a receipt.

## A partial listing

A file list or an anchored glob could end the listing, or seek, before the `.hopcopy/` of a subdirectory whose keys it had
selected. A listing now skips nothing until it has passed that name in each directory above its key.
`TestPartialListingOfTheParentOfACopyKeepsTheOriginals` shows it.

## A mount of a part of a copy

A bind mount, or a link in the path of a `--server` source, is traced through the mount table to the widest mount of its file
system. The roots above that name give the full protection. A share cannot be traced, so it gets a third level of evidence, as does
each share inside the source or behind a followed link: the listing fails a key whose differing object has no receipt, unless that is
older than the source's or an unfinished job from this source has written it. A copy has the time of its original, so only an edit of
the copy makes it newer. Without those two exceptions, a job could not replace its own object ([bug 246](bug-246-own-object-from-a-share.md)).

- **Cost:** One lookup at the destination for each changed key of such a source, and one write to the work store for each
  pass. In a destination that another program has filled, a newer object with other content needs `--existing revert`.
  Wire version 8.
- **Test:** `test/e2e/mounted_copy_linux_test.go`.

## Given up

- A part of a copy that was moved out of it has the same inputs as a source that must update its destination, so no rule satisfies
  both. `TestKnownBug018CopyWithoutItsMetadataDirectoryReplacesOriginals` shows it. From a share, the same holds for an original that is
  older than an edit of its copy, and for one that a job from the share has adopted or restored: the weekly job must repair such an object
  and set its mode ([bug 299](bug-299-adopted-from-a-share.md)).
- What `36b45491` copied back to an origin that it did not recognize has the receipts of an ordinary delivery, for the same reason.

## Second reader

Another model checked two changed tests. `TestCopyOfACopyIsRepairedAndDeletedOnlyWithRevert` keeps the old assertions for
`--existing revert`, and adds those of the refusal. `TestStoreRequestsWaitForAGrant` still compares the exact spend, which has one
more write for the listing of the nested roots. Its setup now repeats the recall until the balance is zero, which the old one
wrongly assumed, and it still expects no store call before the grant.
A third model read both changes to that test and found it as strict: the spend is still exact, and no store call precedes the grant.
