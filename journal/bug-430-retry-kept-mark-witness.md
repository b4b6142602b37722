# Bug 430: one retried write kept a bucket's previous mark witness

- **Found by:** a model testing the product.
- **Symptom:** After one 503 on the write of a mark witness, a restore of the bucket by a synchronization was not detected, and $0.57 of a $1 cap was forgotten.
- **Cause:** The retry used the last prepaid write. The refusal of the next write left the allowance negative, which also refused the prepaid deletions of the previous pair.
- **Fix:** A refused write no longer refuses reads.
- **Tried:** Leaving the undeleted files to later replacements. The restore was still not detected.
- **Cost:** None. Two cases remain under bug 126, by reading: a backup that precedes the next complete witness has none, and retried reads can exhaust the allowance before the deletions.
- **Test:** `TestMarkWitnessIsDeletedAfterARetryHasExhaustedTheAllowance`.
