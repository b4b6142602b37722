# Bug 395: a job that was refused after a loss of state kept its claim

- **Found by:** a model testing the product.
- **Symptom:** The coordinator lost its state during the first listing of a job with a small cap. The rest of the cap bought no VM, the job was
  refused, and its `owner.json` locked out other clusters.
- **Cause:** Such a job pauses if it has had a task, but one that is rebuilt from its mark has forgotten its tasks.
- **Fix:** A rebuilt job also pauses if its mark lists a destination gateway, or follows a pause or a resume.
- **Cost:** Such a job may pause although it had claimed nothing.
- **Test:** `TestListingPausesAfterAStateLossIfItsCapCoversNoVM`.
