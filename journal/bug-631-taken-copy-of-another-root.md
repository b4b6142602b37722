# Bug 631: `--deliver-once` ignored the receipts of another root

- **Found by** a model testing the product.
- **Symptom.** After `cp src/run1 dst/run1 --deliver-once`, the partner took the files. A job or a watch from `src` to `dst` sent all of them again, as did the reverse order.
- **Cause.** Only an object in place made a job read other roots' receipts.
- **Fix.** With `--deliver-once`, a destination that has a nested root, or receipts in a corresponding directory above it, has its absent keys inspected. A newer receipt from the same source in such a root shows the consumption, and the job adopts it.
- **Rejected.** Checking at the write: the data would still be sent and billed. Adopting a sentinel: model seed 388 showed one that stayed absent although its directory had new keys, so it is sent again.
- **Cost.** At such a destination, one lookup for each new key, and in a bucket one list request for each directory of a batch.
- **What remains.** A key that sorts before a nested root's `.hopcopy/` is missed if an inventory page ends between the two. The claims of another root's canceled job are not read.
- **Test.** `taken-copy-of-another-root-is-not-sent-again.history`.
- **Regression.** This fix caused [bug 633](bug-633-deleted-copy-counts-as-taken.md).
