# Bug 5: a second job was admitted into a running job's keys

- **Found by** a model testing the product.
- **Symptom.** With one duplicate file in the first job, a second job into a subdirectory replaced a verified copy. Both were `done`.
- **Cause.** `FindKeyBelow` searched the segments by their last keys, but the keys of reused objects interleave with those of the segment before them.
  It also stopped after two segments, although keys without work may fill many.
- **Fix.** The search orders only ordinary segments, and reads on until two of them end beyond the prefix.
- **Rejected.** A linear scan, which reads every segment of a large job.
- **Cost.** None.
- **Test.** `TestSearchFindsKeysAmongReusedAndAbsentEntries`.
