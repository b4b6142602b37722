# An error is never an empty result

Nine bugs (470 to 478) had one cause: what could not be read or seen counted as absent.

## Rule

1. An error, an exceeded limit or a missing file is never an empty result. The reader fails, asks again, or skips that one file and says so.
2. A writer refuses what its reader would refuse.
3. The test of a codec that lists fields by hand fills every field by reflection (`fieldtest.FillFields`), and names the fields that are not stored.
4. A coordinator is dead only by its liveness record.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where a record file's limit is checked | `EncodeChecked`, for stored segments and the index of delivered directories | An error from every `Encode`. The other producers batch by `TargetTextBytes`, and the receiver of a message reports an oversized one at once |
| A metadata file above 32 MiB | Every write refuses it. A read still returns it as empty, which each decoder takes for corruption | A read error: whoever can write to a destination could then block its jobs (bug 93) |
| A lost file of an earlier pass | Skip that file, and warn if it is corrupt | Failing the job: a lost segment is promised to cost only another listing, and no key could be named |

## Codecs

The reflection tests cover buffered listing pages, segments, receipts, the sender's record, findings and chunk records. Only the pages had lost fields (bug 473).
