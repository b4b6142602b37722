# Bug 121: an edit that keeps the version is missed

[tmpfs-sources.md](tmpfs-sources.md) closes the case of tmpfs. The others are an assumption of `docs/guarantees.md`.

- **Found by** a model, in the limits that the manual and the journal record.
- **Symptom.** An edit through a memory mapping, by a write that was already running, or under a constant ETag is not copied.
- **Cause.** A job compares versions, and the store reports the same one before and after such an edit. Only the first write to a clean mapped page sets a file's times.
- **Partly fixed.** Before it reads a file that has changed in the last hour, a gateway writes back the range's dirty pages, so the next write through a mapping changes
  the version. It skips that if a read lease shows that no process has the file open or mapped for writing. On an S3-compatible server with a constant or empty ETag,
  a read waits for the end of the listed second.
- **Cost.** Two system calls for each read of such a file. The read waits for the writeback if the file has a writer or another owner. A program that opens the file for writing
  with `O_NONBLOCK` between those two calls gets `EWOULDBLOCK`. An object that was just written to such a server waits up to 2 s.
- **Remains.** A mapping on tmpfs, on macOS or on another machine, a direct or remote write that was already running, and an edit under a constant ETag that keeps the size
  and restores the modification time.
- **Given up.** In each case, the store returns the same description before and after the edit, so only the content shows it. A version that includes a hash of the content was built for tmpfs.
  It detected the edit. But each read must confirm its version, so a 128 MiB file in 16 parts was hashed 33 times, and the work grows with the square of the size. Hashing only in the listing cannot show that the parts
  are of one content. On a network mount or a bucket, every listing of every job would also download the whole source, also when nothing has changed.
- **Tests.** `TestEditThroughAMemoryMappingAfterAReadChangesTheVersion`, `TestReadFollowsTheEditsOfTheListedSecond`.
  `TestKnownBug121EditThroughAMemoryMappingKeepsTheVersionOnTmpfs` passes while the rest exists.
