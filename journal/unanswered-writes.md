# Unanswered writes in buckets (bugs 118, 122 and 184)

A write without a reply counted as not applied. With `--deliver-once`, the partner then got an object again that it had taken. A replacement or deletion that no fence could revoke could change an object that a later job had accepted.
Tests showed the first; the second was a documented limit.

## Evidence of a delivery

| Option | Result |
|---|---|
| Intents for first copies, resolved in the next listing | Not built. A chunk whose acknowledgement is lost goes to another live gateway, without a listing or a fence. An intent also cannot tell "never sent" from "taken" |
| A claim per key; fail by name if its object is absent | Not built: every death would fail the keys in flight |
| A claim that names its upload; a missing upload means "delivered" | Not built. A claim that arrives after its fence, or an upload that a lifecycle rule has discarded, would suppress a delivery silently |
| The same, with a mark per key after the write | Not built: a fifth write on S3 |
| A claim that names its group, and one outcome per group, written before any upload is discarded | **Chosen** |

A successful abort is not used as evidence, because a lost reply would hide it. The outcome comes from listing the parts.

## What failed

- **Azure's abort.** A writer that had lost the claim discarded its upload by deleting the uncommitted blob, and with it the winner's block. The winner's upload then looked consumed, and the object was
  never delivered. `TestSuccessorPublishesOnlyWhatALostWriterHasNot` found it. A claimed upload is now aborted only if the blob has no other blocks, and a missing block of a replacement counts as unknown.
- **Claims named by source version.** They seemed to need no removal. The directory store's tests showed that a source can return with the same version after `--delete`. Claims are now named by key, and a deletion removes them.
- **fake-gcs-server** keeps the sources of a composition, and answers 500 for a missing one. Adding both rules to every proxy broke a test of altered parts, so they are optional.

## Plain writes

An empty Azure blob and a directory marker on a compatible server have no upload. Their request is not repeated without a final reply. If the key is then absent, it fails by name for 20 minutes.
Failing it for good was rejected, because a user could not tell the job that the partner has the object. Sentinels have no claim, because a job publishes them again on purpose.

## Requests that a fence cannot revoke

| Option | Result |
|---|---|
| Stage every replacement | Not built: three writes on S3, no MD5, and no help for a deletion |
| Make the next listing wait, or fail those keys in it | Not built: the usual next job replaces these objects anyway |
| Record them for 20 minutes, and wait before the final check while one still has its version | **Chosen.** One list request per job and destination |

A job that restores the old content on S3 restores its ETag, and so waits too.

## Cost

600 objects of 100 bytes to MinIO with `--deliver-once`, three alternating runs on four cores. The counts were equal in all runs.

| | Writes | Reads | Deletions | Quote | Spent |
|---|---|---|---|---|---|
| b480bf6a | 1,861 | 641 | 18 | $0.0104 | $0.0145-0.0174 |
| With claims | 2,474 | 644 | 628 | $0.0171 | $0.0194-0.0204 |

The quote also covers one listing of parts for each object, so that a resumed job can pay for the cleanup of its pause. One gateway deletes the claims before the marker; that was not timed at scale.

## On real processes

A proxy delayed each completion by up to 0.3 s, deleted its object at once, and on S3 replaced 3% of the replies by status 502. Four gateways were killed during a job of 1,200 objects.
In two runs on MinIO and one on Azurite, the job was done, no key failed, and each object appeared exactly once.

## What remains

- A job that runs after an unknown outcome has expired sends the object, which the partner may have taken. The failed job has named it.
- A delayed completion can take effect between the listing of its parts and their discarding. The uploads of large objects keep their parts, so that window lasts until the next attempt. A second delivery also needs the partner to take the object within it.
- On S3, a second fence of one object can restore its first ETag.
