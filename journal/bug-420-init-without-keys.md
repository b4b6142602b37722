# Bug 420: `init` replaced the missing keys of a cluster

- **Found by** a model testing the product.
- **Symptom.** On a copy of `hopcopy.conf` without `cluster/`, `init` succeeded. Each later command failed with "the work store belongs to another cluster".
- **Cause.** It created keys whenever they were missing, and checked the owner only of a new work store.
- **Fix.** Without an authority, it creates nothing if a configured work store is claimed or unreadable. The error says how to restore or abandon the cluster.
- **Cost.** None.
- **Test.** `TestInitDoesNotReplaceTheMissingKeysOfAUsedWorkStore`.
