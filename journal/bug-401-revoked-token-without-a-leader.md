# Bug 401: a coordinator that was cut off accepted a revoked read token

- **Found by** a model reading the code.
- **Symptom.** After `--rotate-token`, a follower that could not reach the leader still served its own `/metrics` for the old token, and rejected the new one. It showed no job.
- **Cause.** It read the work store's salt once, and learned of later rotations only from the log.
- **Fix.** While it has no leader, it reads that salt for each request with a token. A salt that it has seen is never replaced by an older one.
- **Cost.** One read of the work store for those requests. They get 503 while there is neither a leader nor a readable work store; a client certificate still works.
  The old token lasts until the follower's election timeout.
- **Test.** `TestCoordinatorWithoutALeaderRejectsARevokedToken`.
