# Bug 118: a late request changed a copy after its job was done

- **Found by** the model test, whose oracle then permitted it. With that permission removed, four histories reproduced it.
- **Symptom.** On S3, a delayed replacement or deletion changed an object that a later job had completed with.
- **Cause.** An ETag returns with its content, so a request that a fence has revoked can match again. Only deletions were recorded against that, and only jobs into the same root read the record. A request whose retry had succeeded left no record. A job into a subdirectory did not fence an ended job above it.
- **Fix.** Each unanswered replacement or deletion stays in `unrevoked/` for 20 minutes. Before its final check, a job reads those records in its root, above it and below it. It rewrites an object that has a recorded ETag and lists again, or else waits. It also fences an ended owner above its root. See [the rule](unresolved-changes.md).
- **Rejected.** Only waiting: a replacement by equal content would delay its own job by 20 minutes after each crash. Delaying the end of the job that sent the request has the same cost.
- **Wrong guess.** The first version completed right after the rewrite. Seed 989 showed that the receipt then had an outdated version, which failed the key once its source was archived.
- **Cost.** One list request for each directory above a bucket's root, one more for the nested roots, and up to four requests for each of those. A fence on S3 writes one file for each record, and now handles 16 records at a time: a canceled withdrawal of 2,700 copies at 50 ms a request took 15 s in all, in one run, where the cancel alone had been reported at 61 s and 76 s with 60 ms.
- **What cannot be fixed.** No request can revoke one for an archived object, or fence a store that does not answer. Such a request may still make the change that its own job had decided on, until a job completes with that object. The oracle now permits only that. A job does not see the records of a root that its credentials cannot read.
- **Tests.** `late-replacement-*.history` and `late-deletion-meets-*.history`.
