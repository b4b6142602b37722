# A done job of c4617ce had `is_complete: false`

- **Found by** a model testing the product.
- **Symptom.** `job status --json` denied a completion marker that existed.
- **Cause.** That release did not store the completed destinations, and the migration did not add them.
- **Fix.** The migration marks each destination of a done job, unless it is a dry run.
- **Cost.** None.
- **Test.** `TestReleasedDoneJobsOpenReportAndVerify`.
