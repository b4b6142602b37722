# Bug 36: an older build erased a local cluster's budget

- **Found by:** a model testing the product.
- **Symptom:** One failed `job list` of `c4617ce` rewrote `cluster.json` without the monthly budget and the webhook.
- **Cause:** The file gained those fields and kept version 1, so the older build accepted it.
- **Fix:** The file is written as version 2, which older builds refuse. Version 1 is still read, and is rewritten at the next start.
- **Cost:** `cluster.json` has version 2.
- **Test:** `TestSettingsOfVersionOneAreRewrittenAsVersionTwo`.
