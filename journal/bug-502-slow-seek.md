# Bug 502: a scan advanced one key per task if its listing took over 4.5 s to start

- **Found by** a model testing the product.
- **Symptom.** With pages of 1.3 s, the final check of 150,000 objects advanced 1.5 keys a second, and would have taken a day.
- **Cause.** A slice's 4.5 s included its seek, and a batch of four pages shows its first key only after 5.2 s. The slice then dropped 48 listed batches.
- **Rule.** A timeout follows the measured latency, and ends nothing whose repetition costs more than it has done.
- **Fix.** `scan.Slice` measures its seek, from the step's `Open` to the first key, and runs for at least five times as long. That covers the final check,
  the record, the compaction and `verify --max-cost`. The check reports its seek itself, because it looks up the first key before its listing has answered.

| Option | Outcome |
|---|---|
| Start the 4.5 s at the first key | Not built: a seek of a minute would still be 93% of each task |
| Finish all batches that have been listed | Not built: up to 196,000 copies may need hashing, without a checkpoint |
| Five times the longest wait for any key | Not built: `verify` waits for the hash of each large object, which is work and not a seek |
| **Five times the seek** | The check of 150,000 objects takes 18 s. Nothing changes below a seek of 0.9 s |

- **Cost.** The loss of a gateway repeats up to five seeks' time instead of 4.5 s.
- **Tests.** `TestSliceRunsForAMultipleOfItsSeek`, `TestOneTaskChecksAllKeysOfAListingThatStartsSlowly`.
