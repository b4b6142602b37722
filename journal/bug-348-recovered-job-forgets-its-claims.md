# Bug 348: after a loss of state, a cancel before the admission kept the owner record

- **Found by:** a model testing the product. **Fixed.**
- **Symptom:** A job was paused in its first listing, and the coordinator restarted on an empty disk. The cancel then released nothing, and did not warn.
- **Cause:** Only the task counter showed that a listing had started, and the spend mark lacks it.
- **Fix:** A job past its first pass, as every rebuilt job is, may have claimed its destinations too.
- **Cost:** A rebuilt job that never listed rents one VM per destination region at its cancel.
- **Test:** `TestCancelBeforeAdmissionReleasesTheDestinationsAfterAStateLoss`.
