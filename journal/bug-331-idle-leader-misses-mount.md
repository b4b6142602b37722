# An idle leader never noticed the late mount of its work store

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** A coordinator was restored from a backup without an active job, and started before its work store was mounted. A later, paused job stayed unknown,
  the monthly spend was $0, and the same `cp` started a second job.
- **Cause.** A term reads the marks once, and checked its claim only when it wrote a mark.
- **Fix.** In a directory, the leader checks its claim every second and before each submit. A lost claim ends the term, and the next one reads the marks.
  A term that could not write its claim ends once it can, or once other claims appear.
- **Cost.** One read of a directory work store each second. A bucket gets no further request.
- **Test.** `TestIdleLeaderFindsTheJobsOfAWorkStoreThatIsMountedLate`.
