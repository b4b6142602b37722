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

## Limits

- An edit that keeps the version is missed if it precedes the receipt, or follows it by less than the lag of the bucket's clock.
- No store has a condition on attributes that all three providers share, so an edit between the comparison and the write is lost.
- A copy of a file has no hash. Its content type depends on the gateway's `mime.types`, and the manual defines its content as the bytes.
- A receipt of an earlier release has no hash, and keeps the earlier inference: other attributes under an unchanged source version are an edit.

## Tests

The model has the step `relabel`, and its oracle now forbids the replacement or deletion of a copy whose metadata was edited between jobs.
The four histories `edited-metadata-*` fail on the previous commit.
