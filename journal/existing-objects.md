# Objects that appear after the listing

Superseded by [one-decision-per-key.md](one-decision-per-key.md): the default now writes conditionally too, and a failed condition decides the key again.

## Problem

Only the listing applied `--existing skip` and `--existing fail`. An independent check created a file at the destination
while a job ran or was paused. The job replaced it and was `done`, in a directory and in S3, for a small object, a 9 MB
upload and a reused duplicate. Both stores already tried a conditional create first, but took a conflict as the signal to replace.

The difficulty is that the job conflicts with itself: after a lost response, a resent chunk or a crash, the existing
object is its own, and has no receipt yet.

## Options

Only the last of each table was built, and none was measured. A key without a conflict needs no additional request or system call.

| Detecting a conflict | Assessment |
|---|---|
| List again at a resume, or inspect before each segment | Narrows the window without closing it, for a request per object |
| Mark the job's own objects | Symbolic links and some file systems have no user attributes |
| Fail on every conflict | A lost response would fail the job |
| The store compares the content, and replaces an equal object | A directory has no conditional rename, so an edit after the comparison is lost |
| The store never replaces, and the source gateway compares a conflicting object as a listing would | Chosen. The existing adoption also syncs the object, and sets its mode and time |

| Other content, with `skip` | Assessment |
|---|---|
| Defer the key in the segment's task | The totals, the marker's `partial` and the withheld sentinels all come from the listing |
| Start another pass, as for a copy that differs in place | The exact outcome, but one file costs a listing that the quote lacks, and a key that the listing cannot see, such as a FIFO, repeats it without end |
| Fail the key by name | Chosen at first; [another pass now follows](bug-135-late-keys-and-lost-evidence.md). A failure already withholds sentinels and the marker, and the next job defers the key |

The destination gateway takes the policy from the job's spec, so no stored format changes.

## Conditions

| Store | Condition | Source |
|---|---|---|
| Directory | `linkat` fails with `EEXIST`. A name with the staged file's inode is the job's own link, from an interrupted completion | The conformance tests |
| S3 | `If-None-Match: *` gives 412, or 409 during a concurrent write | [Conditional writes](https://docs.aws.amazon.com/sdk-for-kotlin/api/latest/s3/aws.sdk.kotlin.services.s3.model/-complete-multipart-upload-request/if-none-match.html) |
| Cloud Storage | `ifGenerationMatch=0` succeeds only without a live version | [IfGenerationMatch](https://googleapis.dev/cpp/google-cloud-storage/latest/structgoogle_1_1cloud_1_1storage_1_1IfGenerationMatch.html) |
| Azure | `If-None-Match: *` fails if the blob exists | [Conditional headers](https://learn.microsoft.com/rest/api/storageservices/specifying-conditional-headers-for-blob-service-operations) |

fake-gcs-server ignores the precondition of a composition, so there the tests cover only the read that precedes it.

## Sentinels

The withdrawal of a sentinel deleted whatever had its key, even a file that the listing had just skipped. With these
policies it now deletes only content that a receipt records, or that the listing has found equal to the source. One gap
remains: an equal sentinel without a receipt that is edited between the listing and its withdrawal. Closing it needs a
checksum in the withdrawal's manifest entry.

## Wrong guesses

- The inspection between two rounds seemed to suffice. It skips a copy whose receipt names another source version. An S3
  version is an ETag, so the job's own write of unchanged content can match such a receipt, and would fail.
- A test expected a repeated completion to fail its precondition. The S3 test server answers it with 200 again.
