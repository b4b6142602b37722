# Bug 155: `profile measure` saved the coordinator's `--deny-region`

- **Found by:** a model testing the product.
- **Symptom:** The measured profile had `max_vms` 0 for that region, also after the flag was dropped.
- **Cause:** It was built from the profile that the coordinator plans with.
- **Fix:** The coordinator also serves its profile without the region and network class flags, and the results are applied to that.
- **Cost:** A field in the deployment's description.
- **Test:** `TestMeasuredProfileKeepsTheQuotaOfADeniedRegion`.
