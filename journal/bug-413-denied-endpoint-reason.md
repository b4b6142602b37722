# Bug 413: a job blamed the provider for an endpoint that the coordinator denies

- **Found by:** a model testing the product.
- **Symptom:** With `coordinator --deny-region` for its destination's region, a job paused with "the provider has none", although a host there was idle.
- **Cause:** The restriction sets the region's `max_vms` to 0, and every limit of 0 was described as the provider's.
- **Fix:** The reason names the coordinator's settings in that case.
- **Cost:** None. The job is still accepted, and waits for `--retry-for` before it pauses.
- **Test:** `TestJobWhoseEndpointTheCoordinatorDeniesNamesTheRestriction`.
