# Bug 461: a sibling root gets every key

- **Found by** a model's test of the product.
- **Symptom.** After `latest` to `inbox/41` with a filter, `latest` to `inbox/42` without one sent every key. Two exchanged filters passed if both were edited, and so did a sibling from another cluster.
- **Cause.** Only equal locations and mappings were related, and filters were compared by one hash.
- **Fix.** A new destination continues its restricted siblings, rules are compared one by one, and a gateway reads the records of a numbered series. See [the rule](recipient-records.md). It also says what another cluster still cannot see.
- **Cost.** A new unnamed sibling of a restricted root needs `+ **`. A new destination with a digit in its name lists its parent, and reads two files in up to 64 siblings.
- **Test.** `TestDestinationWithoutAFilterIsCheckedAgainstRelatedRoots`, `TestRulesThatMoveBetweenDestinationsNeedAConfirmation`, `TestRecordsOfAnEarlierWeekBindAnotherCluster`.
