# A job deleted another job's intents if both had the same start

- **Found by** a model reading the code; a unit test reproduced it.
- **Symptom.** Two jobs ran with a clock behind the newest run of receipts, and the first replaced an object and ended before any receipt.
  After the second, `verify` reported that object as `altered`.
- **Cause.** Both got the start of the newest run plus one. A completed job skips its own intents, and recognized them by the start alone.
- **Fix.** An intent file's name also has its job's ID. Older builds read that as a part of the random suffix.
- **Rejected.** A random offset of the start: the second job's receipts could then precede the first one's intents.
- **Cost.** A job that an older build began reads that build's intents once.
- **Test.** `TestIntentOfAnotherJobWithTheSameStartIsResolved`.
