# Bug 370: the records of a source's mounts were in no quote

- **Found by** a model testing the fix of [bug 295](bug-295-remounted-source.md). No release had it.
- **Symptom.** A job from a source with 1,000 mounts to a bucket was admitted with 26% of headroom, and paused without a fault.
- **Cause.** The destination writes one record for each mount, which no segment's demand counted.
- **Fix.** The first segment with work on a mount counts that write.
- **Cost.** Two more `statx` for each directory of such a segment.
- **Test.** `TestDemandsCountTheRecordOfEachMountOnce`.
