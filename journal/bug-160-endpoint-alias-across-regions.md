# Bug 160: two endpoints of one server in different regions let a job overwrite its source

- **Found by** a model testing the product.
- **Symptom.** With two remotes for one server that reports no region, a job into a subdirectory of its source replaced a source object and was `done`.
- **Cause.** The test for one server needs both endpoints at one gateway, so it ran only within a region.
- **Fix.** Such a destination is claimed before the listing, even if it is empty. The source gateway then looks for the job's owner record through its own endpoint.
  Two nested destinations find each other's record at their claims.
- **Remains.** A destination above the source is not recognized if the source's credentials cannot read its `.hopcopy/owner.json`.
- **Cost.** A refused job with such locations creates the destination's `.hopcopy/`.
- **Test.** `TestOneServerUnderTwoEndpointsInTwoRegionsKeepsTheSource`.
