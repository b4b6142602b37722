# Shared routines

## Group commit

The directory store's syncs, the intent log and a bucket's shared reads each merged concurrent requests with their own
code. `internal/groupcommit` replaced the three in `5c7213c`. These are p50 latencies in ms, from alternating runs on
a few cores of a loaded machine:

```sh
go test ./internal/store/local -run '^$' -bench 'PutObjects/(hedged|fsync)/batch=256' -benchtime 48x
```

| Store and sync mode | Before | After |
|---|---|---|
| tmpfs, hedged | 96, 92, 118 | 94, 107, 84 |
| tmpfs, fsync | 141, 118, 126 | 124, 124, 120 |
| Disk, hedged (the default) | 367, 323, 266 | 355, 307, 262 |
| Disk, fsync, old code first | 1191, 1250, 1142 | 1464, 1425, 1190 |
| Disk, fsync, new code first | 793, 979, 843 | 549, 1217, 794 |

The default mode shows no loss. The disk's fsync runs vary too much to decide. The other two users were not timed.

## Shortest paths

Message paths and resend trees use `internal/shortestpath`, whose nodes are region names. The planner keeps its own
Dijkstra step over region indexes, because it is the inner loop of the Steiner tree search.
