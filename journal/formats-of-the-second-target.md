# Formats for the second target

## Problem

Several changes touch the same stored types: one decision per key, 32 destinations, sharded passes, ownership by key range, catch-up and
large fleets. Each stored version may rise only once between releases, and every old version must stay readable. So the shapes were settled
together, before any of the features. Only the first row is built so far. The others fix what later work may rely on.

| Type | Shape | Version |
|---|---|---|
| Manifest entry | An object and one `Decision` per destination, for up to 32. Masks are `uint32` values derived from the decisions. No table has 2^destinations entries | Segment 10 |
| Pass | A set of shards. A shard is a key range with its own checkpoint, segment indexes, receipt run and final check. Its number joins the segment's file name and the run's name, so the bodies of segments and receipts do not change. Shard bounds fall on directories that have no sentinel above them, or the sentinels above several shards form a last shard | Segment 10, job record 3 |
| Ownership of a destination | One owner record per cluster at the root, with a list of key ranges and their jobs. Intents, compaction and completion are per range. An overlapping job waits, and the marker exists only while no range has a writer. The record's `format_version` rises, because a build refuses an unknown one | Owner record 2 |
| Task | Names the store to read: the source, or the index of a destination that has the object. A receipt still names the original source, so `Provenance` does not change | Wire |
| Sender's record | A job's delivery record, written to the work store too, in the receipt format. It is one more kind of evidence behind `Facts.Provenance`, so `Decide` does not change | Receipts 5 |
| Chunk | At most a few MiB on every hop. It names its part and its offset in it, and the part's hash selects the destination gateway | Wire |
| Topology | Each gateway gets its own peers, and changes as numbered deltas with a full copy after a gap | Wire |
| Account | A VM passes only to a queued job that has reserved its remaining prepaid time. Otherwise it stops | Job record 3 |

The [sender's record](senders-record.md) and the [task that reads a supplier](suppliers.md) were later built in other shapes.

## Options

| Question | Rejected | Reason |
|---|---|---|
| Entry: decisions or masks | 22 masks of 32 bits | They can contradict each other, and the codec accepted that. A decision takes 2 bytes per destination before compression, and equal ones compress to almost nothing |
| Shard: in the entry or in the name | A field of each entry | Readers of a pass already merge files by name, and a name costs nothing per key |
| Old segments: convert or list again | Converting the segments of an unfinished job | Their decisions were made under the old default, which replaces what the new one keeps. Listing again recopies nothing, because receipts and provenance survive |
| Old receipts: migrate or read | Rewriting them at the first job | A partner's `verify` must read them without write access. They are a prefix of the new format, so one decoder reads all five versions |
| Sender's record: a new format | Separate columns for attributes | `verify`, reports and compaction would each need a second reader |
