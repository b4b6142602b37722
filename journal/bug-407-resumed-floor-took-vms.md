# Bug 407: a resumed job with a deadline took the VMs of another

- **Found by:** a model testing the product.
- **Symptom:** A job was admitted on both VMs of its source region for a deadline. A paused job with a distant deadline was resumed and got
  one of them, so the first missed its deadline.
- **Cause:** Admitted floors left each other their whole targets, although a resume is not admitted against the floors that came later.
- **Fix:** An admitted floor may always plan for the VMs that it holds, unless a cleanup needs the region.
- **Cost:** The resumed job waits, and may miss its own deadline.
- **Test:** `TestResumedJobWithADeadlineTakesNoVMFromAnother`.
