# Fixtures of the releases

**Problem.** The next change replaces the format of the manifest segments. The fixtures held only copied, unchanged, pending and failed keys,
so a decoder could have dropped most masks of the old segments without failing a test. `b480bf6a` had no fixture.

**Outcomes.** `generate-outcomes` runs one history with each release, as far as its flags allow, and stores that release's own report rows.
The archives have 330 to 480 kB each. The comparison found two differences in the build that equalled `b480bf6a`:

- It reported the 10 rows that `c4617ce` had adopted as `copied`, because those receipts have no flags. The report now takes that from the manifest.
- `36b45491` printed the time of a later job's delivery for an unchanged key. That was its own bug, so the test accepts an earlier time there.

**Location.** The tests used to extract an archive to a temporary path of the same length, and replace the path in the job records.

| Option | Result |
|---|---|
| Keep that | A source ID is a hash of the location, so every old receipt looked like another source's. Flags 8 and 64 could not be tested. Two tests even expected `m-failed` of `36b45491` to fail, although it had a receipt; at the original path that job ends `done` |
| Rewrite the IDs inside the receipts | Not built. It changes their checksums and the delivery digests, so the files would no longer be what the release wrote |
| Bind-mount a temporary directory at the original path | The paused jobs of `b480bf6a` paused with "is not shared", because they record the file system type |
| A tmpfs at the original path, and the original S3 endpoint, in namespaces | Chosen. All `Released` tests take 22 to 29 s with `-parallel 6`. They now skip without user namespaces or Linux 6.6 |

An extracted file still has a new version, so only the bucket cases reach the comparison by version.

**Clients of another release.** A client checked the wire version only before a submit or a resume, and `doctor` and `profile measure` had checks of their own.
It now checks before every call, at the cost of one more round trip on the same connection. A cached check was not built: the transport redials without
an error, so a call could reach a replaced coordinator unchecked. Against a running cluster of `36b45491`, `job list` exited with 2 and named the mismatch,
and `cluster down` stopped it.
