# Bug 500: an upload changed an Azure blob before its checks

- **Found by** a model reading the code. Tests with a proxy in front of Azurite reproduced the unchecked copy and the fenced writer's deletion.
- **Symptom.** If another tool's uncommitted blocks rejected a part, the writer copied the committed blob onto itself, or deleted the uncommitted one. It did so even if it was fenced, or was not permitted to replace that blob.
- **Cause.** The discard ran within the part's request. A part carries no condition, and the fence is checked after it.
- **Fix.** A committed blob is never changed for this: the key fails, and the message names the remedy. The deletion of an uncommitted blob follows a check of the fence. See [the rule](unresolved-changes.md).
- **Rejected.** Reading the copy's status: Azure does not promise that the copy is synchronous, and a pending one has emptied the blob by then.
- **Cost.** A large object cannot replace a blob with such blocks until that is deleted or written, or they expire after a week.
- **Tests.** `TestUploadDoesNotChangeACommittedBlobToDiscardOtherBlocks`, which replaces the test of the copy, and `TestFencedWriterDiscardsNoOtherBlocks`.
