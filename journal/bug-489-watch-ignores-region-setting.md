# Bug 489: a watch on a rented cluster ignores `HOPCOPY_DENY_REGION`

- **Found by** a model that tested the product on the fake cloud.
- **Symptom.** `cp` exited with 2 for that setting, but `cp --watch` sent the data through the denied region.
- **Cause.** The check ran only for a session that may spend. A watch on a rented cluster opens none, and makes each call as an inspection.
- **Fix.** The watch checks at its start, and again at each submit, because it reads the configuration file again for each job.
- **Cost.** None.
- **Test.** `TestWatchOnARentedClusterRejectsARegionSetting`.
