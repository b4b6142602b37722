# Bug 25: one of three coordinators, started alone, erased its log

- **Found by:** a model testing the product.
- **Symptom:** With only its own address in `--server`, and without `--bootstrap`, it created an empty cluster and deleted its Raft log.
- **Cause:** Any `log-*` directory counted as state, but a sole member opens only `log-sole`, and then removes the other logs.
- **Fix:** A sole member refuses to start, also with `--bootstrap`, if its directory holds another log or if `log-sole` has several voters. The latter
  case never elected a leader.
- **Cost:** A sole coordinator reads its log once more at each start.
- **Test:** `TestMemberOfAGroupDoesNotStartAlone`.
