# Conditional writes in buckets

`--existing update` replaces only the version that the listing has judged. Nearly every write is therefore conditional, and its rare paths became ordinary ones.

## Recognizing a repeated write

- **Problem.** A conditional write that found an object counted as a success only if that object had the provenance, was newer than the claim, and could be read.
  An outage during that read, a directory marker on a compatible server, and an object with 2 KB of metadata each failed the key. All three came from reading the code.
- **Chosen.** The provenance decides wherever the object can have one, and the time elsewhere. An error of the comparison fails the call, which is repeated, and not the key.
- **Cost.** 600 new objects to MinIO took 654 writes and 37 reads with b480bf6a, and 656 and 38 after these changes, in each of three runs.

## A version that only a fence has changed

A fence revokes a request by giving the old object a new version. The lost gateway's successor still expects the old one, so each death would have failed the keys in flight.

| Option | Result |
|---|---|
| Compare the provenance | Not built: an editor may keep metadata |
| Stamp the old version into the rewritten object | Not built: the same |
| Send the receipt's checksum with each replacement, and hash the object | Not built: 32 bytes per object on every link, and a read of up to terabytes. A corrupt copy has no such checksum |
| The fence records old and new version | **Chosen.** Two writes for each revoked object, and one read for each conflict |

Each destination gateway runs the fence, so one can see the new version before another has recorded it. An empty file therefore precedes the change, and a writer that finds only that waits up to 5 s.
If a fence dies or loses its reply in between, the write fails its condition, and the job decides the key again.

## Servers that ignore conditions

The check before a write is in `Requester.SendWrite`, and not in the writer. Otherwise the creation of `owner.json`, of an upload's record and of a writer's file would overwrite an existing one, and the last would undo a fence.
Until a gateway has probed a compatible server, it assumes the worst. `skip`, `fail` and `--deliver-once` promise more than such a check gives, and still refuse the server.

## Provenance that names the job

The suffix of `hopcopysource` is a hash of the location, key, job and checksum. S3 fixes an upload's metadata before the checksum is known, so those get intents. Earlier releases compare only a prefix, so the version stays 2.
An archived object cannot be hashed. Binding it to the provider's checksum was not built, because uploads have none in advance and editors drop it. Binding it to its modification time
would reject the copies that another tool has moved into an archive. The provenance of an archived copy therefore counts only without a receipt.

## Bug 123: a job that cannot see an enclosing job

| Option | Result |
|---|---|
| Refuse a job that may not read the prefixes above it | Refuses the least grant that the manual tells partners to give |
| Refuse only `--existing replace` or `--delete` there | Refuses the upgrade step for the same partners. `--delete` removes only the versions of its own receipts |
| Treat the unseen job as any other program | **Chosen** |

By default, neither job replaces what the other has written, and each fails such a key by name. With `--existing replace`, a job overwrites the other's objects as it would if it ran afterwards.
`TestJobThatCannotSeeAnEnclosingJobKeepsItsObjectsAndLosesNone` runs two clusters against each other.
