# Bug 484: a withdrawal exits with 0 and leaves copies

- **Found by** a model's test of the product.
- **Symptom.** Copies stayed unnamed if the source had dropped them, and they came from a job into a subdirectory or from a source that had moved.
- **Cause.** Only receipts of the job's own root and source counted. Any other object was the partner's own unless the source had its key.
- **Fix.** The unmodified copies of this source's jobs into nested and enclosing roots are deleted. An object is named if any of those roots has a receipt from any source, or if the root's sender's record has it. One whose nested receipts are lost too is still taken for the partner's. See [the rule](recipient-records.md).
- **Cost.** A withdrawal reads the other roots' receipts and the sender's record for excluded objects without a receipt. It names another source's excluded copies in a shared inbox, and so exits with 1.
- **Test.** `TestWithdrawalFindsTheCopiesOfAJobIntoASubdirectory`, `TestWithdrawalNamesTheCopiesThatTheSourceNoLongerHas`.
