# A second rented cluster overwrote the saved state in another's work store

- **Found by.** A model testing the product.
- **Symptom.** After `init --work-store` with another cluster's URL, `cp` rented a coordinator that was refused the store, and then replaced
  `rented-v1/state.zip` and `rented-v1/jobs`. The owner's jobs lost their bills and events.
- **Cause.** The state was saved although no term had held the claim, and no client read the claims.
- **Fix.** `init`, every read of the saved jobs, and the coordinator before its first and its last write check the claims. The state is saved only if
  a term has led.
- **Cost.** One more listing of each work store in commands that read saved jobs.
- **Test.** `TestWorkStoreOfAnotherClusterIsRefusedBeforeAnyWrite` in `test/cloud`.
- **Replaced script.** The original required the second `init` to succeed. Its replacement also accepts a refusal that names the other cluster, except in
  the control run. A second model found it as strict: the assertions on the owner's bill are the same, and it fails on 36b45491. After a refused `init`
  it no longer reaches the check in `cp`, which the test above covers.
