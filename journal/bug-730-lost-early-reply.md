# Bug 730: a rejection of a large write was lost to the connection's reset

**Found by** CI, where `TestServers/s3/Conformance/ConcurrentDuplicateWritesSucceed` failed once with "all requests failed for 20s".
`TestConflictOfACompletionStartsAnotherUpload` had failed for the same cause, which was then wrongly blamed on the test's proxy alone.

**How it showed.** A server may answer 412, 404 or 403 before it has read the body, and close the connection. VersityGW reads at most 256 KiB more, so a larger
write gets a reset. Without any proxy, 30 duplicate writes of 8 MiB had 37 to 48 failed attempts, so 55 to 62% of the replies were lost. Each loss was a billed retry and an
"unanswered" write, and 20 s of them an outage of a healthy store. 6294ea30 has the same code.

**Cause.** The reply is in the socket's receive buffer, but `http.Transport` returns whichever it sees first, the write error or the reply.

**Fix.** `socketio.DeferWriteErrors` holds a failed write until the transport closes the connection, which it does once its reader has the reply or an error.
That covers each provider and status. The tests' proxies had the same defect, and turned the server's reply into a 502 or a reset, so they use it too.
The test of a conflict has its released form again.

The first version waited without a limit. A tester showed that one reset behind `HTTPS_PROXY` then hung a job for good: package http puts a `tls.Conn` on top,
whose `Close` writes an alert first. The wait now ends after 1 s (`TestFailedWriteReturnsWithoutClose`).

| Other option | Why not |
|---|---|
| `Expect: 100-continue` | A round trip more per write, and only servers that decide before they send the 100 gain |
| Read the key before a retry | It covers 412 only, and adds requests during outages |

**Not covered:** a user's own proxy that loses such replies, and HTTPS through `HTTPS_PROXY` only as far as its tunnel forwards the reply before the reset.

**Cost.** None measured. **Test:** `TestRejectionOfAnUnreadBodyIsNotAFailure`, which failed 4 of 4 runs without the fix and passes 20 of 20.
