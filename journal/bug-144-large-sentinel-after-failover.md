# A large sentinel was published over a failed object after a leader change

- **Found by** two models testing the product.
- **Symptom.** An object failed while the ranges of its directory's large sentinel were in flight. After a leader change, the sentinel appeared over the incomplete directory.
- **Cause.** A failed segment's record was kept only while a sentinel waited at the gate. One that still waits for its ranges is not there yet, and a new leader or a separation rebuilds the gate from the records.
- **Fix.** A pass with any directory sentinel keeps the records of its failed segments.
- **Considered.** Keeping only those that a sentinel's range covers. It needs an interval index, and saves only small records.
- **Cost.** None.
- **Test.** `TestFailureWithholdsASentinelThatStillWaitsForItsRanges`.
