# An idle leader never noticed the late mount of its work store

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** A coordinator was restored from a backup without an active job, and started before its work store was mounted. A later, paused job stayed unknown,
  the monthly spend was $0, and the same `cp` started a second job.
- **Cause.** A term reads the marks once, and checked its claim only when it wrote a mark.
- **Fix.** In a directory, the leader lists the claims every second and before each submit. If others have replaced those that it knows, the term ends,
  and the next one reads the marks.
- **Tried.** Ending the term whenever its claim is missing. An idle cluster then took back a work store whose claims an operator had deleted for another one.
- **Cost.** One listing of a directory each second. A bucket gets no further request.
- **Test.** `TestIdleLeaderFindsTheJobsOfAWorkStoreThatIsMountedLate`.
