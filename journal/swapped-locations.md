# Swapped source and destination

Superseded by [one-decision-per-key.md](one-decision-per-key.md), which removed the inference below and `--existing revert`.

A careless `cp COPY ORIGINAL` replaced the files that had been edited since the copy, and ended as `done`. The same command is
also how one restores lost files, so it cannot simply be forbidden.

| Option | Outcome |
|---|---|
| Refuse the job if the source's marker names a destination | Rejected. A restore would need a flag that also permits the loss, and an unfinished copy has no marker |
| Keep whichever side has the later modification time, like `rsync --update` | Rejected. A weekly job must repair a copy that the partner overwrote, which is the newer side |
| Skip the changed originals | Rejected. The job would exit with 0, and the user would believe that the partner has this week's data |
| Fail a key if the source's receipt says that it is an unmodified copy from this destination, whose content now differs | Built first. It needs no clock. It missed an edit that was already copied back, and a change on both sides |
| Also fail it if the destination's receipt has the source's content | Not built. It permits a replacement whenever a receipt is missing, as after a job between subdirectories |
| Replace an original only if it has the content of the last job in either direction | Chosen. A missing receipt causes a refusal, and a change on both sides is a conflict |

Receipts are also looked up in the directories above the source. An original whose version alone has changed, as by a
`chmod`, is hashed. A copy with the version of its receipt never replaces an original, because it may be corrupt.
Each directory with receipts can refuse, so outdated receipts above the source may refuse an edit that its own would permit.

## Receipts in the origin

A swapped job leaves receipts in the origin. At first they named the copy as their source, which was thought to be harmless.
It was not: the forward job then refused to repair the copy, and a second swapped job with `--delete` removed originals.

| Option | Outcome |
|---|---|
| Allow a replacement if the destination has a receipt of the same content from the source | Rejected. After one swap that holds in both directions |
| Let the older receipt identify the copy | Rejected. A forward job after a restore renews it |
| Receipts that a job writes to its source's origin name that origin itself | Built first. They did not say which copy an edit came from. The destination also reset the source of a segment with a multipart upload, so `--delete` removed a restored 8 MiB file |
| They keep their source, and have a flag | Chosen. They permit no deletion and prevent no repair |

## Which jobs copy back

| Option | Outcome |
|---|---|
| The origin is that of the source's first receipt | Built first. Two swapped jobs with `--delete` removed originals of the second source of a merged copy |
| Decide for each key by its receipt | Rejected as the only rule. A file created in the copy would stay the original for ever, and swapped jobs would replace its edits in the origin |
| The first receipt, or else each key's | Rejected. A swapped job delivers the first source's keys to the second, whose first receipt then names the copy. The forward job would count as copying back |
| Read the sources from the delivery records | Rejected. It reads one file for each past job, and after one swap each side names the other |
| A file for each source, or a field in the index | Not built. The file adds a write to every job, and a lost index would need a scan of all merged runs |
| The sources in the first file of the newest 32 runs, or else each key's receipt | Chosen. A source with a flagged receipt in that sample does not count |

Each source gateway makes one more listing request. Only a source with receipts costs more: the sample, and one lookup for each segment.
If the sample misses a source, as in the middle of a merged run, its originals are still protected by their own receipts. Files created in the copy are not.

## Copies that name no origin

Receipts of format 1, from c4617ce, have no source, and a job renews only those of changed objects. With that binary's copy of a
directory and of an S3 prefix, one swapped job replaced a newer original, and a second with `--delete` removed one.

| Option | Outcome |
|---|---|
| Use the source in the marker of a later forward job | Rejected. There may be none, and a swapped job writes a marker too |
| Treat every destination as the origin | Rejected. A chain A to B to C would neither repair nor delete in C |
| Refuse to replace an object that no job has delivered | Chosen for replacements. It wrongly refuses only a third location that another program filled with other content |
| Flag the receipts of all such objects | Rejected. An interrupted job of a chain leaves objects without receipts, which `--delete` would then keep |
| Flag them if an object of the segment has the source version in its receipt, or a flagged receipt | Chosen for receipts. An S3 version is the same in every copy, so the object must not be newer than the source's |

A restore to an empty directory has the same inputs as the first job of a chain, so no rule can separate them. The same holds
for an origin in which c4617ce has left receipts. Both remain limits.

Those limits were later closed by failing closed; see [bug-018-unrecognized-origin.md](bug-018-unrecognized-origin.md).
