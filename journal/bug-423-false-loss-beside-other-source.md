# Bug 423: a failed job reported a false loss beside the receipts of another source

- **Found by** a model testing the fix of [bug 361](bug-361-failed-pass-not-checked.md). No release had it.
- **Symptom.** The source had been renamed, one key failed, and a withheld sentinel was missing at the destination. The job listed again, and paused with "was deleted or changed after it was verified".
- **Cause.** The second count left out the receipts of other sources, but was compared with a total that includes their unchanged keys.
- **Fix.** That count includes the unchanged keys that the listing has recorded. A separate comparison already requires their objects.
- **Cost.** One more read of those records if an expected object is missing.
- **Test.** `TestFailedJobReportsNoLossBesideTheReceiptsOfAnotherSource`.
