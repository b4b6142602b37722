# Buckets as their owners configure them

## Problem

Public reports of people who move data between real accounts name failures that no local server shows. Nine scripts reproduced them with a proxy.
Seven failed: two were already fixed by the decision per key and by the fence's ACL.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| A policy requires an ACL or an encryption header | The remote's `acl` and `server_side_encryption` go on every request that creates an object. After a denial, the access check repeats its probe with up to five combinations, and names the one that works | Applying the found setting silently: an ACL gives data away, and `aws:kms` without a key encrypts under one that the partner cannot use. Reading the bucket policy: a partner does not grant that |
| A fence under such a policy | S3 takes either a canned ACL or grants. The fence sends the canned ACL if the object has the grants of the replacement record, which the same settings wrote. Otherwise it sends the object's grants, and if those are denied the object is left alone and the job waits | Always the canned ACL drops a partner's grant, or exposes a private object under `public-read`. Matching the grants against a table of canned ACLs needs the bucket owner's canonical ID, which no granted request returns |
| Where the SDK's settings are read | Where the credentials are, and they travel with them | Each gateway's own environment: a rented VM has neither the variables nor the bundle's file |
| The CA bundle | Adds to the system's authorities | Replacing them, as the SDK does: a bundle for an on-premises source would cut a rented gateway off from Amazon S3 |
| The opt-out from checksum headers | Applies to compatible servers, which get `Content-MD5` on objects and parts | Applying it to Amazon S3: people set it globally for other servers, and under a KMS key the CRC is the only checksum that a response returns |
| An access point's ARN | Stored as `...:accesspoint:NAME`, which the SDK also takes | The usual `accesspoint/NAME`: every function that splits a URL at its first `/` would need a special case |
| `https://` URLs | Converted, and refused if the environment or a remote selects another endpoint | Converting alone: with `AWS_ENDPOINT_URL` set, a URL that names Amazon would write elsewhere |
| Intelligent-Tiering, whose listing hides the tier | One HEAD for each object that the job would read, if Amazon can have archived it, and only where the answer matters before the read | A HEAD before the comparison: an unchanged rerun of 90 million objects would pay $36 and hours. Deferring at the failed read: the listing has already counted the key, and released its sentinel |
| An empty object `D` beside `D/...` | Omitted at directories, copied to buckets | Renaming it to `D/` in the listing, as for Azure's `hdi_isfolder`: a bucket would get another key. Failing it by name: the job could never be `done`, because no glob separates `D` from `D/` |
| Stale Azure blocks | Delete Blob if nothing is committed, and otherwise Copy Blob onto itself | Taking the other tool's length of block ID: ours holds a 36-byte label, and many tools use fewer bytes. Committing the block list again: a blob from Put Blob has none |
| An archived object from another tool | Adopted if S3's own CRC64, SHA-256 or ETag matches the source. A multipart ETag is recomputed with the size of part 1 | Azure's `Content-MD5` and rclone's `md5chksum`: their writer states them, so `done` would not mean verified. A CRC of 32 bits alone |
| `Content-MD5` of a blob in blocks | From `--checksums`, or else from one request to the source. A compatible server's ETag counts once another object has matched its own | Computing it: MD5 is sequential, and parts pass through different gateways |

## Errors whose status misleads

| Error | Was | Is |
|---|---|---|
| A disabled KMS key, or an ACL that the bucket does not accept (400) | Every key failed by name, after its bytes had been sent | The job pauses |
| Cloud Storage's organization policy (412) | Sixteen conflicts per key | The job pauses |
| A deleted access point or Cloud Storage bucket (404) | Keys counted as absent | The job pauses |
| Cloud Storage's retention policy (403) | A missing `storage.objects.delete` | A retention policy |
| S3's conflict of a completion (409) | The same completion again | A new upload. A staged write is not aborted there, because with `--deliver-once` an upload that is gone counts as published |
| A certificate that is not trusted | An outage after 20 s | Refused at once, unless the server has answered before |

## Review against the providers' documentation

A model that wrote none of this code or of the [restores](restores.md) read both against stored copies of the documentation: the S3 User Guide of June 2023,
Azure's Copy Blob (2019), rehydration (2022) and versioning (2023) pages and its error table, and the SDKs in `go.mod`. No request reached a provider.

| Assumption | Result | Source, and consequence |
|---|---|---|
| Copy Blob onto itself discards uncommitted blocks, and keeps the properties and metadata | Confirmed | Copy Blob |
| The blob is replaceable afterwards | **Wrong, fixed** | Copy Blob changes the ETag, so the default publication failed the key as modified. The test had replaced unconditionally. The change is now recorded as a fence's is |
| Deleting a restored Azure copy ends its bill | **Wrong, fixed** | Blob versioning: it becomes a previous version, billed as active data. At $0.021/GB, 1 PB would cost $21,000 in every month. The job now deletes the versions, and the fake keeps them. The fee now includes 7 days of soft delete |
| Too many blocks give `BlockCountExceedsLimit` | **Incomplete, fixed** | The error table has that code, and Put Block has `RequestEntityTooLargeBlockCountExceedsLimit` |
| Four `KMS.*` codes mean an unusable key | **Incomplete, fixed** | No list by Amazon was found. Other clients handle `KMS.AccessDeniedException`, which with status 400 failed each key after its bytes were sent. Each `KMS.*` code that is not transient now pauses |
| Intelligent-Tiering archives nothing below 128 KB or before 90 days; HEAD shows the tier and is no access | Confirmed | User Guide |
| RestoreObject: 202, 200 and 409; no `Days` for Intelligent-Tiering; an extension costs only a request; the durations; 1,000 a second | Confirmed | SDK and User Guide. The fake enforces the statuses and `Days`, but not the rate. One page counts `Days` from the request, and another, like the code, from the completion |
| Copy Blob rehydrates to another name, needs a tier, takes up to 15 hours, and bills no early deletion | Confirmed | Rehydration |
| `BlobImmutableDueToLegalHold`, `RequestForbiddenByContainerEncryptionPolicy`, `InvalidAccessPointAliasError`, Cloud Storage's KMS, hold and policy reasons | Confirmed | The error table, the recorded responses of Azure's SDK tests, S3's API reference, and a client's copy of Google's table |
| `NoSuchAccessPoint`, `InvalidAccessPoint`, and Azure's other four codes that the SDK lacks | Exist | Only other clients and quoted responses were found, and no prescribed reaction |
| HEAD with `partNumber` works on an archived object | Not found | A refusal only prevents an adoption |
| Copy Blob onto itself is synchronous | Not found | Any copy may be asynchronous, and then starts with an empty blob. Only a key that the job is about to replace gets one |
| A pending restored copy can be deleted | Not found | Copy Blob says that a modification gets 409. A cancel would then leave the copies |

Reading found no false `done` in the adoption of archived copies, and no grant that a fence drops. These remain:

- Blocks are discarded before the publication's checks, and without a fence. That ends another tool's running upload of the key, and may change the ETag of a blob that the job then keeps.
- The `Content-MD5` of a blob in blocks may be another blob's property, which is preserved like any header. `md5chksum` no longer becomes one: a stale value would make a workflow engine reuse wrong results.
- No access check finds that a versioned source lacks the permission to delete versions. A finished job then pauses, and a canceled one warns.
