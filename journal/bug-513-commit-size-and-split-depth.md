# Bug 513: one job's commit had no bound, and a shard ran out of indexes

- **Found by** a model's reading, as two guesses.
- **Splits.** Reproduced in a test: after five splits of up to 256 ways, a shard could never split again. A listing has 2^34 shards, which each split divides equally.
  A split now makes at most the fourth root of its range's shards, and at least two. The first split still has 256 parts, and at least eleven splits can nest.
  Dividing the indexes by estimated keys was not built: a heavy directory is one whose estimate was wrong.
- **Commits.** The guess was that a separation or a drain rewrites all segment records. By reading, neither does: a segment is written only when it is listed or its own task ends,
  and the event loop stops adding events to a commit at 4,096 writes. But one record holds all shards with their checkpoints. 400 gateways can run 12,800 tasks, so checkpoints above 5 KiB
  would exceed etcd's 64 MiB. That is arithmetic, and was not run on processes.
  The leader now runs only as many shards as fit 8 MiB at the size of the largest ([the rule](growth-bounds.md)). It requests no split for a task that it could not start.
- **Cost.** Deep splits have fewer parts, so they take more rounds. With checkpoints of 4 KiB, a listing runs at most 2,048 tasks.
- **Remains.** Shards that are already running when the first large checkpoint appears keep running. The depth is still finite, and an exhausted shard is listed by one task.
- **Tests.** `TestShardCanBeSplitAgainAfterTenWideSplits`, `TestRunningShardsFitOneRecord`.
