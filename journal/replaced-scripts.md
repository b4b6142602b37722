# Reproduction scripts that a fix outdated

The scripts of bugs 2, 23, 39, 40, 68, 73 and 111 no longer set up on the fixed build: a command that they need is now refused or fails, MinIO is refused for
deletions, or a system call has a relative path. [`replaced-scripts.patch`](replaced-scripts.patch) adapts them; apply it with `patch -p1` in a copy of their
directory. A second reader checked that each still shows its bug on `36b45491`, or is as strict, as the bugs' own files record.

The patch also gives the script of bug 104 a higher cap after its restore of the work store, which now [forfeits the old cap](bug-126-work-store-rolled-back.md).
It still shows its bug on `36b45491`.

`cancel_lost_then_recopy.py` (bug 38) is unchanged. On a loaded machine its removal of the destination can outlast the 5 s boot of the gateway that cleans up,
which ends the script with a setup failure, also in its control.

## What the replacements no longer checked

Three of them were weaker than their originals. Each of these tests failed with the named change of the product, and passes without it.

| Bug | Lost check | Test | Change |
|---|---|---|---|
| 23 | A refused `init` ended the script before a second coordinator could write | `TestCoordinatorThatBootsAfterAnotherClustersClaimKeepsItsHistory` | The coordinator skips its first check of the claims |
| 39, `empty` | It repeated the command until it was acknowledged, so no mark with the old cap was the last | `TestCapThatIsLoweredDuringAMarkWriteIsNotAcknowledgedByThatMark` | Every command counts as marked |
| 104 | It raised the cap, so the restored job never continued under its own | `TestJobThatIsRestoredAfterItsEndDeliversChangesUnderItsOwnCap` | A revoked pass is an error of the store |

The replacement of bug 40 hid bug 445: a job was shown as `canceled` before the work store had recorded that.
