# Bug 635: a withdrawal kept a copy that one root wrote and another adopted

- **Found by** a model's random histories on real processes. 6294ea30 has it too.
- **Symptom.** After `cp s/run1 B/d/run1` and `cp s B/d`, a withdrawal at `B/d` in a bucket keeps the copy. It exits with 1, and says that no job from this source wrote it.
- **Cause.** In a bucket, an adopting job does not search other roots, so its receipt does not show that this source wrote the object. The withdrawal searched them only for objects without a receipt.
- **Fix.** It also searches them for excluded, adopted copies. One is deleted if another root's receipt shows that this source wrote the same version with the same checksum.
- **Rejected.** Searching at the adoption: each adopting job would pay, the existing receipts would stay wrong, and a plain `--delete` would remove more than the manual says.
- **Cost.** For a withdrawal from a bucket, one list request for each directory with such a copy.
- **Test.** `TestWithdrawalFromABucketDeletesACopyThatAnotherRootWroteAndItsOwnAdopted`.
