# Bug 468: a job waited for a restore that it had never requested

- **Found by** the model test (seeds 1402085 and 1406085), and then shown on real processes by a model testing the product.
- **Symptom.** With `--archived restore --publish-last`, the job waited for one object, listed again and waited again, until its cap.
- **Cause.** The listing requested restores before the segmenter. That defers an unchanged archived sentinel as well if its directory changes, and the job waits for every such deferral.
  Usually the pass also withdrew the sentinel's copy, so the next pass found it missing and requested it, one wait late. With `--existing skip` and an adopted copy, the copy stayed, and every pass was the same.
- **Fix.** A sentinel's restore is requested after the segmenter, from the decisions that the wait counts. The quote already had its fee.
  Failing a key that two passes defer was not built: a provider's restore has no deadline, and this key can be copied.
- **Cost.** None. The usual case now takes one wait instead of two.
- **Tests.** The saved history `restore-of-unchanged-sentinel`.

Bug 469 has another cause: that sentinel's copy is deleted by a withdrawal, which has no row in the report.
