# Bug 510: the sender's record was listed for each batch with a foreign object

- **Found by** a model's reading, and reproduced by another.
- **Symptom.** 40 scattered foreign objects among 100,000 keys caused 25 listings of the record, which itself grows with the keys.
- **Cause.** Each lookup had its own index, so that it would see the files that the job had written meanwhile.
- **Fix.** A job writes no object while it lists, so the list tasks of one gateway and pass share an index ([the rule](growth-bounds.md)). The script now counts one listing.
  The index had cached the error of its first caller, which would have let one canceled task fail the others. It now caches only a success.
- **Cost.** The gateway keeps the names of the listed files.
- **Remains.** A transfer still lists the record for each segment in which a foreign object has appeared since the listing.
- **Tests.** `TestSendersRecordIsListedOnceForAllBatches`, `TestListTasksOfOnePassShareTheIndexOfTheSendersRecord`, `TestIndexDoesNotCacheTheErrorOfACanceledCaller`.
