# Bug 651: a later pass emptied the job's complete delivery record

- **Found by** a model's test of the product, twice: after a restore from a backup, and after a pause while another partner was down in the last step.
- **Symptom.** The record's checksum lists went from 1,000 lines to none, and `job report --format b3sum` printed nothing, with exit code 0.
- **Cause.** The record was rebuilt from the runs with the job's ID. Once the job's claim had ended, other jobs had merged them.
- **Rule.** After the end of a claim, the record is the only authority on the job's earlier receipts.
- **Fix.** Before a job claims a destination again, `PreserveRecord` copies an intact record to `deliveries/JOB/earlier/PASS-DIGEST/`. The record's writer reads that copy
  as a run between those of the earlier and the later passes. That also covers a job that is then canceled.

| Option | Why not |
|---|---|
| Keep all claims until the job is done | It does not cover a restore, and one partner's outage would block the others' roots |
| Leave a complete record as it is | A later pass may replace an object, whose old checksum would then fail |
| Select the job's receipts from the merged runs | It reads the whole table, and lacks what later jobs have superseded |
| Read the record while replacing it | Slices overwrite each other's input, and a repeated task finds its own gone |

- **Cost.** One read for each new claim in a later pass. If there is a record, its copy stays, and the record is merged again instead of reusing its segment files. Older builds ignore the copy.
- **Test.** `TestLaterPassKeepsTheRecordOfMergedRuns`.
