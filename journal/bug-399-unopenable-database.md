# Bug 399: one coordinator's unopenable database left all three without a leader

- **Found by** a model testing the product.
- **Symptom.** After a restart of all coordinators, the one with the newest log crashed at each start, because its `snap/db` had 5,000 bytes. The others waited for it.
- **Cause.** The check of [bug 285](bug-285-torn-database-in-a-backup.md) took every error of opening the database for no damage. It also accepted a database that is missing, or older than
  the log's last snapshot, on which etcd panics too.
- **Fix.** Such a log counts as lost, and its files are kept. A lock or a system error, such as a missing permission, does not count as damage.
- **Cost.** None.
- **Test.** `TestDatabaseThatEtcdCannotStartFromCountsAsLostState`.
