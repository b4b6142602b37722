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

## A live upgrade

A fixture is an extracted archive, so its files have new versions and none of its jobs was killed. A separate script therefore ran each released binary:
one done, one paused and one killed job, of 63 uneven objects to two destinations, with an `--exclude`, a sentinel and, after `c4617ce`, a destination filter.
It killed all processes, started the new build, and applied only the changelog's steps. The killed job was not paused first, which is stricter than those.

| Cluster and stores | Jobs | Copies that were written again | Differing report rows of the done and paused jobs, without `time` |
|---|---|---|---|
| Local, directories on ext4 | 9 | 0 | 0 |
| Local, directories on tmpfs | 9 | 0 | 0 |
| Local, an S3 server | 9 | 0 | 0 |
| One coordinator and a pool, directories and work store on ext4 | 9 | 0 | 0 |
| The same on tmpfs, where one job was done before its kill | 9 | 0 | 0 |

Each job ended `done` with exactly its selection, byte for byte, and passed `verify`. A repeated `cp` wrote no object. Before `work-store init`,
`job list` and `job report` exited with 1 and named that command; after it, the running coordinator and gateways continued without a restart.
Cloud Storage, Azure, three coordinators and a rented cluster were not upgraded.

On tmpfs, a resumed job of `36b45491` or `b480bf6a` reported its own earlier copies as `unchanged`, and `history` listed them as `adopted`. That looked like lost
attribution in the migration, but ext4 gave `copied` for all of them. A source version on tmpfs now includes a CRC, so the first job there hashes each copy again.

## The manual of `b480bf6a`

| Compared with the new build | Differences |
|---|---|
| The console blocks of its seven task pages | One line of text: a slow link's `Bottleneck` has a longer explanation |
| `--help` of 31 commands | No command or flag is gone. `--existing` and `--retry-for` have new defaults, and `--gateway-buffer` is larger beside a bucket |
| Exit codes and JSON fields of 41 commands | The repair of an altered copy exits with 1, and `--existing revert` with 2. `job report --destination` has no bill lines and no `labels` |
| The CSV report | A last column, `partner` |
| 31 metrics with their labels; all metric, variable and JSON names in the source | None is gone |
| `job.proto` | Only the names of `ExistingPolicy` 0 and 3 |

The changelog had no step for the column, the labels and tmpfs. A fresh clone passed `demo` and `go install ./cmd/hopcopy`, and
`go install github.com/hopcopy/hopcopy/cmd/hopcopy@main` worked with that URL redirected to a local bare repository.
