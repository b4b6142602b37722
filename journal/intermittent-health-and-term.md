# Two intermittent tests

Both failed once on a loaded machine. I expected the load to be the cause, and it was not needed for the first.

## `TestHealthFollowsTheLinkRate`

It runs in virtual time, and failed in 2 of 150 runs, with two different assertions. Goroutine order decides which of 16 connections gets the next packet.
Only whole fragments of 32 KiB count as delivered, so on a link of 50 kB/s they arrive in bursts.

| Assertion | In 1,200 runs | Cause | Change |
|---|---|---|---|
| The link is stalled | 16 were slow | The product: health used the higher of the rates over 2 s and 0.5 s, and four fragments in 0.5 s look like 262 kB/s | The short interval only detects a recovery |
| Under 262 kB arrive in 2 s | 17 had eight or nine fragments | The test: each connection may have sent most of a fragment before the interval | At most the link's rate over 10 s plus one fragment per connection, which is 102 kB/s instead of 131 |

Over 2 s, the lowest estimate of the drain time in those runs was 12.4 s, against a threshold of 10. After the change, 4,000 runs passed, four at a time on four cores.

## `TestJobSubmittedTwiceOverHTTPAppearsOnceInMetricsAndLogs`

etcd's Raft loop publishes the new leader, and then tells pending linearizable reads that the leader has changed. A sole coordinator polls for its
leadership every millisecond, and its first read could start in between. With a sleep of 50 ms between those two lines of a copy of etcd, the test failed
with the same message. The gRPC client retries that error, but the in-process one does not, so `beginTerm` now does. With that sleep, 10 of 10 runs passed.
Lowering the log level would have passed the test too, but left the term 100 ms late.
