# A hash of the attributes in each receipt

## Problem

Between buckets, headers and metadata are part of an object's content. A receipt had only the checksum of the bytes. So a copy whose metadata a
partner had edited counted as unmodified: `update` replaced it once the source changed, and `--delete` removed it. The model accepted either outcome.

## Design

A receipt or intent holds `Attributes.ComputeHash` of the copy, and `Receipt.HasEditedAttributes` is the one comparison. The job suffix of `hopcopysource`
covers the same hash, for a write without a receipt. The source gateway hashes what it reads. For an adopted object, the inspection supplies the hash of what is in place, which may include rclone's additions.

An edit of metadata keeps the ETag on S3, and the generation on Cloud Storage, so the version cannot trigger the comparison. The modification time does.

| Option | Requests added | Verdict |
|---|---|---|
| Compare only if the version differs | None | Misses the usual edit at two of three providers |
| Read the attributes before every replacement or deletion | One read for each | A server that alters attributes would fail every update by name |
| Read them if the version differs, or the modification time follows the receipt's | None for a replacement, whose inspection has the time. One `HEAD` for a deletion | Chosen |
| Compare the times in the inventory too | None | With clock skew, unchanged keys would be inspected again, and no data is at risk while the source is unchanged |

## Four gaps, and what closed them

| Gap | Rule | Rejected |
|---|---|---|
| An edit between the listing and the write, which can be hours | The writer looks up each key that it replaces anyway. If that shows a time after the start of the pass, the receipt's hash is compared again. It adds no request otherwise | A `HEAD` of its own before each write doubles the latency of a replacement. A conflict on the time alone fails a key whose ETag a fence has restored |
| A copy of a file has no hash, because its content type depends on the gateway's `mime.types` | A receipt without a hash accepts, in an object that is modified after it, only what an upload of a file gets: the guessed content type and a time | Sending the content type with each file costs an allocation on the main path, and covers no earlier receipt |
| A receipt of an earlier release has no hash | The same rule, unless the source still has that version to compare with | A tolerance for clock skew misses the edits within it. Without one, a bucket whose clock is ahead fails such copies by name once |
| A server that keeps the ETag and the time, or an edit during the request | None. It is an assumption of `docs/guarantees.md`, pinned by `assumption-no-edit-of-metadata-during-a-write` and `TestEditOfAttributesIsFoundByItsVersionOrItsTime` | Reading always, as above |

An edited copy of a file is not adopted although its bytes are equal, because the new receipt would let the next job overwrite the edit.

## Tests

The model has the step `relabel`, and its oracle now forbids the replacement or deletion of a copy whose metadata was edited between jobs.
The four histories `edited-metadata-*` fail on the previous commit.
