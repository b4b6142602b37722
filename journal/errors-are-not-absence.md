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

The reflection tests cover buffered listing pages, segments, receipts, the sender's record, findings and chunk records. Of those, only the pages had lost fields (bug 473). The JSON of a sorted listing altered keys (bug 601).

## The search for other cases

A search listed each discarded error, each `LimitReader`, and each test for a corrupt or lost file below `internal/`, without the planner, the data plane's and the state machine's discards, and the local cloud. The doubtful ones were read in context. These stay:

| Place | Why |
|---|---|
| A corrupt receipt, index or intent file counts as absent | The objects are hashed again, and `verify` reports the file |
| A corrupt file of the sender's record resolves no key in a job's lookup | The object then counts as another program's, and is kept |
| A delivery's undecodable claim or outcome shows nothing | No other record can decide. A later job may deliver that key again |
| A missing last segment of an earlier pass | It looks like an interrupted listing. The keys that left the source since are not reported |
| Compute Engine omits the VMs of an unreachable zone | A coordinator is now dead only by its record, and a cleanup cannot delete the network while such a VM exists |

## Wrong guesses

- That MinIO's hidden keys could be listed by their first byte ([bug 474](bug-474-hidden-keys.md)).
- That a failed entry could keep a `Reuse` decision without its origin, and so crash the encoder. A finished destination becomes `Omit` first.
