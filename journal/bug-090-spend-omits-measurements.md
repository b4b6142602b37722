# Bug 90: `cluster spend` omitted what `profile measure` spent

- **Found by:** a model testing the product.
- **Symptom:** It showed $0.0013 while the monthly budget counted $0.09.
- **Cause:** It summed `ListJobs`, which hides link probes.
- **Fix:** `ListJobs` returns them in a field of their own, and `cluster spend` shows them under the label `command=profile measure`.
- **Cost:** None.
- **Test:** `TestMeasuredProfileShowsASlowedLinkWithinTheCap`.
