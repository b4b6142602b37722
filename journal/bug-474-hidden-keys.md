# Bug 474: MinIO lists no key below an object

- **Found by** a model testing the product.
- **Symptom.** A source had the empty marker `lane1` and 20 keys below it. MinIO stored all and listed only the marker, so every rerun sent the 20 again.
  With that bucket as the source, a job was `done` with 2 of 22 objects.
- **Cause.** MinIO keeps `D` and the keys below `D/` in one directory, and its listing takes that for the object. The comparison took an unlisted key for an absent one.
- **Fix.** By [the rule](errors-are-not-absence.md), for a server whose `Server` header names MinIO:

  | Role | Change |
  |---|---|
  | Destination | An empty object with keys below it is omitted, as for a directory. One with content fails by name |
  | Destination | A receipt without a listed object is looked up if a directory above it is an object |
  | Source | The same lookup for its own receipts, if it is the root of a copy |
  | Source | A hidden key that only a destination has a receipt of fails by name. Before, `--delete` deleted its copy |
  | Source | An empty object without an extension causes a warning |

- **Still open.** A source's hidden key that no receipt names is not found.
- **The attempt.** The first plan was to list each possible first byte below an empty object, about 90 requests, because the server's walk filters names before it looks for the object's metadata file.
  Release 2025-01-20 returned nothing for any of these: the prefix `lane1/`, a first byte, a key's whole name, each with a delimiter, a start key, the first API version or the listing of versions. `HEAD` of `lane1/` is 404 with or without keys.
  The server's source shows why: the walk ends at once if its base directory is an object. Only the exact prefix of a deeper directory, or the exact key, reaches anything.
  Any object can hide keys, so a refusal would have to cover every MinIO source.
- **Rejected.** The destination's rule for all compatible servers: one that lists both names would lose legal keys.
- **Cost.** On MinIO only: a source that is a copy reads its receipts, each directory with an unlisted receipt costs one `HEAD`, and so does each hidden key. An empty destination is no longer reported ahead of its inventory.
  The inventory has one more field. A proxy that replaces the `Server` header defeats the detection.
- **Tests.** `TestKeysThatMinIOHidesAreNeitherCreatedNorTakenForAbsent`, and `TestKnownBugMinIOSourceHidesAKeyWithoutAReceipt` for what is open.

## Corrections

A model testing the fix found both.

- **An object failed because of keys that only another destination gets.** The check read the entries of all destinations, and at the end of a range it ignored the globs. It now applies each destination's selection.
  With `--files-from`, an unlisted key below the last object of a range still counts. Test: `TestMinIOGetsAnObjectWhoseKeysBelowGoOnlyToAnotherDestination`.
- **A job still hid keys if an earlier job had written one side of the conflict.** Only the source's keys were checked. The listing now asks a MinIO destination about the new objects of each range.
  A key below an object there fails by name, and an object above keys there is omitted if it is empty, and fails otherwise.
  - Rejected: one listing for each new object, which doubles the requests. The inventory's hashes, which cannot show an object or key of another page.
  - Cost: one call and one more listing of the destination for each range with new objects, and a `HEAD` for each directory at its start. Two wire fields.
  - An exemption for keys that `--delete` removes was written and dropped: the tested MinIO ignores `If-Match` on a deletion, so it gets no such job.
  - Test: `TestMinIORefusesTheSecondSideOfAConflictThatAnEarlierJobHasStarted`.

A model testing those corrections found two more.

- **A job was `done` without an empty source file**, if only the destination had keys below its name. The last correction omitted every empty object in a conflict, as if it marked a directory.
  Now only keys at the source make it a marker, and any other fails by name. Test: `TestEmptyFileFailsIfOnlyTheMinIODestinationHasKeysBelowIt`.
- **A delete marker hid keys too.** In a versioned bucket, the errors' advice to delete the object leaves one. `HEAD` then answers 404, which `IsHiddenPrefix` took for absence.
  At a destination, the job was `done`, the listing had 0 of 20 keys, and each rerun copied all 20 again. At a source (seen once), the job failed with "state was lost in 6 listing passes".
  - Fix: a 404 with `x-amz-delete-marker` counts as a hiding object. `findConflicts` looks up each directory of the new keys, because a listing has no delete markers.
  - Rejected: a listing of versions, which needs another permission.
  - Cost: on MinIO, one concurrent `HEAD` for each directory with new keys in a range.
  - Test: `TestKeysBelowAMinIODeleteMarkerAreNeitherCreatedNorTakenForAbsent`.

## No request lists a hidden key

A model read the server's source at 827004cd (release 2025-01-20). At 7aac2a2c (February 2026), the walk differs only in its handling of a cancellation.
Every listing of objects or versions, the batch jobs, replication and healing get their names from `WalkDir` in `cmd/metacache-walk.go`. A request controls four of its inputs:

| Input | Why it cannot reach a key below the object `D` |
|---|---|
| A base directory above `D`, with or without a delimiter | The walk reads `D/xl.meta` and emits the object. It descends only into an entry without that file |
| The base directory `D/` | The walk returns "not found" at once if `D/xl.meta` exists, before it applies any filter |
| A name prefix or a marker, either of which would filter out `xl.meta` | Both apply only inside a directory that the walk has entered |
| The base directory `D/sub/` | It works, but needs the whole name `sub`: the base is the prefix up to its last slash. A prefix with `//`, `.` or `..` is rejected |

The early return is skipped only if the directory object `D/` exists too. Creating that would write to the source.
No response shows that such keys exist, either: `HEAD` of `D/` reads only the directory object. So a job cannot tell a MinIO source with hidden keys from one without.

| Conservative rule | Why it was not adopted |
|---|---|
| Refuse every MinIO source | It ends all use of such a source, with no remedy |
| Fail each empty object without an extension | No job could copy `_SUCCESS` or a lock file. An object with content or a delete marker would still hide keys |
