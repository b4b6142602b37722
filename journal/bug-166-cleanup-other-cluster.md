# `cleanup --state-dir` deleted the rented cluster

- **Found by.** A model testing the product.
- **Symptom.** `cleanup --force` or `--work-bucket`, meant for a local cluster, deleted the real VMs or job history.
- **Cause.** Without `--provisioner`, the command ignored every flag that selects a cluster.
- **Fix.** It then exits with 2 if `--state-dir`, `--server` or `--credentials` is set, also through a setting.
- **Cost.** none
- **Test.** `TestCleanupRejectsTheFlagsOfAnotherCluster` in `test/cloud`.
