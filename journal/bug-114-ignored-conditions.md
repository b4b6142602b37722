# Bug 114: a server that ignores a condition could lose a partner's edit

- **Found by** a model that audited the product; the manual listed it as a limit.
- **Symptom.** On MinIO, `--delete` removed an edit that was written between the HEAD and the DELETE.
- **Cause.** The server ignores `If-Match` on DELETE, and nothing tested that.
- **Fix.** On an S3-compatible server, the access check sends false conditions for its own probe: `If-None-Match` and `If-Match` on a PUT, and `If-Match` on a DELETE if the job deletes. It refuses a server that applies the request. It does not test a completion, and does not run for a job whose client lacks the credentials.
- **Cost.** Two more writes at submit. MinIO 2025-01-20 cannot be a destination of `--delete` or `--publish-last`.
- **Tests.** `TestServerThatIgnoresAConditionIsRefused`.
