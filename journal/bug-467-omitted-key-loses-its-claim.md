# Bug 467: a job that omitted a key deleted its claim

- **Found by** [the model test](bug-467-to-469-model-failures.md), and reproduced on real processes by a model.
- **Symptom.** A canceled `--deliver-once` job published an object without a receipt, and the partner took it. After a job with `--complete-only`, the next job delivered it again.
- **Wrong guess.** "A pass with deferred keys keeps an earlier job's flag." It did that already.
- **Cause.** `--complete-only` omits a key that has neither an object nor a receipt, so no count shows it. The job took the canceled one for covered, and deleted all claims. A job's own record of a deferral did not protect the claims either.
- **Fix.** Such a job leaves the canceled one's record in `unfinished/`, with `unfinished` false. Claims are deleted only while that directory is empty. A watch's jobs omit no key, and are unaffected. See [the rule](unresolved-changes.md).
- **Cost.** One list request for each `--deliver-once` job. After a cancel or a second listing, claims accumulate, one small file for each object, until a job without `--complete-only` completes.
- **Test.** `claim-outlasts-a-job-that-omits-its-key.history`. Seed 1406342 has another cause: [497 and 630](bug-497-canceled-deletion.md).
