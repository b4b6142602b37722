# Bug 650: after the loss of a receipt file, a watch's next job made `verify` pass a damaged copy

- **Found by** a model's test of the product.
- **Symptom.** One run's receipt file was lost, and two of its objects were damaged. `verify` failed, but passed once the watch had delivered another run.
- **Cause.** The last writer of a shared root set the marker's `receipt_files` to the runs that existed, although it had compared only its own directories.
- **Rule.** Only a job for the whole root may lower an expected file count.
- **Fix.** Before a job for some directories deletes the marker, it saves the counts in `receipt-files.json`, with the runs that fall short of them. The next marker keeps the
  expected count of those, and of each run that has become short since, and names them in `lost_runs`. A known loss survives later merges.

| Option | Result |
|---|---|
| Compare the receipts with all delivery records in `verify` | Not built: a merge drops old tombstones, so a recorded key may rightly have no receipt |
| One count file per run, which a merge deletes | Not built: seeding them from an existing marker races with a concurrent merge, and an older build's merge leaves them behind |
| Save the marker's counts | Chosen |

- **Limit.** A file that is lost while the root has no marker goes unnoticed if its run is newer than the last marker, or if a merge of later runs precedes the next marker.
  A job for the whole root with a filter still resets the counts.
- **Cost.** Per job for some directories: one listing, one write, one deletion and a few reads. `verify` reports a loss until a job for the whole root has run, even if a `--directory` job has replaced those receipts.
- **Test.** `TestMarkerShowsLostReceiptsUntilAJobForTheWholeRoot`.
