# Bucket limits and attributes (bugs 454, 456, 457 and 460)

Models found each by testing the product against local servers.

## 454: the fence on Cloud Storage dropped an ACL

A rewrite with an empty body gives the object the bucket's default ACL. It now states the ACL, headers, class and key that it has read, on the condition of the metageneration.
An object whose ACL is hidden or may not be set, or that has a hold or a retention configuration, is left alone, and its request [expires](unanswered-writes.md) instead.
Fencing by the metageneration alone would need no rewrite. It was not built, because it needs `storage.objects.update`, which no existing grant has. Only a stub has checked the ACL.

## 456: objects above a size limit

`CheckObject` knows each bucket's limit. The listing asks the destinations only about objects above 5 TiB, so other jobs send no further call.
Adding the check to the store did not fix the script: the dry run sent every size as 0 or 1, and a real job made no check. Parts are also capped at 1 GiB, because an S3 destination that
rejects an object had made its parts too large for the others.

## 457: copies between buckets lost their time

| Option | Result |
|---|---|
| Add `mtime`, and change no comparison | `TestChangeOfOnlyTheMetadataIsCopied` failed: an identical upload was sent again |
| Also ignore an `mtime` that only the copy has | The generated histories failed, as in `cp C B; cp B C`: the copy, now a source, differed from its original |
| Mark the added time by `hopcopymtime`, and read it as an attribute outside the hash | **Chosen.** No comparison needs a special case |

An index that is uploaded again with identical content keeps its earlier time in the copy.

## 460: archived files under `.hopcopy/`

Azure refuses to replace an archived blob. Handling that in the one function that writes metadata fixed the script.
A test that archived every file of a paused job then failed: its `owner.json` was read as corrupt, which fails that job and blocks all later ones. A writer's archived file would also have counted as a fence.
Treating an unreadable owner record as absent would admit a second job. A small file therefore repeats its content in its metadata, which a HEAD request returns from any tier.
The first version did so for every small file. The script then got `unchanged` instead of `adopted`, because the receipts of its two keys were small enough to stay readable.
That answer was right, but only for tiny datasets, so binary files are left out, and archived receipts behave alike at every size.
Owner records that earlier releases wrote lack that, and still need deleting once they are archived.
