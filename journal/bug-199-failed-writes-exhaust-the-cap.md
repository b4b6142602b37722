# A job that replaced objects in a bucket paused at its stated cap

- **Found by:** A model testing the product.
- **Symptom:** With `--deliver-once`, a job that replaced 200 S3 objects paused at its stated cap, and again at each required cost.
  Without it, a small job that replaced objects below sentinels sometimes paused once.
- **Cause:** A new writer assumed that keys are absent, and wasted up to 1,024 writes, whereas the quote has one per 64 objects.
  With `--deliver-once`, each was a whole upload, and each resume had a new writer.
- **Fix:** A writer first reads the versions of a batch that may replace objects. The uploads of bug 184 were reverted.
- **Cost:** One read for each new object in such a batch, which the quote already had.
- **Test:** `TestNewWriterReplacesObjectsWithoutFailedWrites`.
