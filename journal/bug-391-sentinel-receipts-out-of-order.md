# Bug 391: the receipts of sentinels were written out of key order, and ignored

- **Found by** a model testing the product. No release had it.
- **Symptom.** Keys failed that only one destination selected. The other got new sentinels, but its report called them `pending`, and a later `--delete` emptied their directories and left them visible.
- **Cause.** One stage had two open segments, for the sentinels of failed and of intact directories, so their keys interleaved in one run of receipts.
  That was harmless until a failed pass ran the first kind at the destinations that lack no failed object.
- **Fix.** Only the last segment of a stage is extended, and a sentinel of the other kind starts a new one.
- **Cost.** Up to two more segments for each directory that has a sentinel and fails in the listing.
- **Test.** `TestSentinelsOfFailedAndIntactDirectoriesAscendInTheirStage`.
