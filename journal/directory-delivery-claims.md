# Publishing a file at most once

## Problem

With `--deliver-once`, a chunk that was sent again published a file that the partner had already taken ([bug 122](bug-122-duplicate-writes.md)).
An absent key looks the same before the publication and after the partner's removal, and a chunk can be resent without any listing.

## Options

Only the last was built.

| Evidence | Assessment |
|---|---|
| An intent before the publication | Cannot tell the two cases apart, so every gateway's death would fail thousands of keys |
| A second link to the published inode | Keeps the data's space, and its removal changes every version |
| A staged file in a shared directory, which any writer renames | A fenced writer could still publish |
| A claim, and an absent staged file means published | Removed staging would count as delivered, and the file would be lost silently |
| A claim, and an outcome that is recorded before staged files are removed | Chosen. `RENAME_NOREPLACE` publishes and removes the staged name atomically. The writer, a fence or a waiting writer derives the outcome from the remaining names |

A replacement, and a publication without `RENAME_NOREPLACE`, link the staged file first. If they are interrupted, its changed ctime makes the
outcome unknown. That fails the key only if it is absent, and only in that job.

## Cost

Only with `--deliver-once`: a link for each object until the job completes, and three more rounds of syncs for each batch. Batches of 256
files of 4 KiB reached 5,553, 6,841 and 5,303 files/s, against 6,316, 11,822 and 12,868 without the option (ext4, 4 cores of a loaded AMD EPYC, alternating).

## Wrong guess

Claims were first named by key and source version. An existing test then lost a file: `--delete` had removed its copy, the source
returned with the same version, and the claim said that it was consumed. Claims are now named by key, and a deletion removes them.

A claim then applied only to a write of the same source version, although a receipt also covers equal content. Weekly histories on real
processes showed the gap: a job was killed and canceled, the consumer took objects without a receipt, and the source rewrote some with equal content.
Of about 1,400 keys, 2 arrived twice in a directory, 8 on S3 and 2 on Azure, and none in a control without the rewrite. In directories and buckets, a claim
now also applies to equal content. A directory keeps every attempt, so a later claim of other content ends the effect of the earlier ones.
Otherwise a source that returns from B to A would leave the consumer with B.
