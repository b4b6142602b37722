# Bug 343: a command used the work stores that it had read before its lock

- **Found by** a model testing the product.
- **Symptom.** Of two `cp` commands that started together from a new source region, one failed with `open store "": empty directory path`.
- **Cause.** The first added the work store while the second waited for `rental.lock` with the older list.
- **Fix.** Each command reads `work_stores` again when it gets the lock.
- **Cost.** None.
- **Test.** `TestLockReadsTheWorkStoresOfAnEarlierCommand`.
