# Bug 469: a withdrawal's report omits a sentinel

- **Found by** [the model test](bug-467-to-469-model-failures.md).
- **Symptom.** An excluded sentinel was deleted without a row.
- **Cause.** A job of the enclosing root had written it, so the withdrawal did not know it as a copy, and only the sentinel's rule removed it.
- **Fix.** That of [484](bug-484-withdrawal-misses-copies.md). The saved history then passed for another reason, because an earlier job deleted more and so triggered its faults. Without those faults it fails on `6294ea30`, and now has the row.
- **Cost.** None.
- **Test.** `withdrawal-reports-sentinel-of-enclosing-job.history`.
