# A job that was preempted before its admission was refused under a cap that fitted

- **Found by** a model testing the product. **Fixed.**
- **Symptom.** A job with 1.02 times its stated cap released its VMs for a high-priority job before its admission. It paid for new VMs, and was refused after it had spent 13% of its cap.
- **Cause.** `canRestart` used the budget's slack. Without a plan the cheapest cost is zero, so nearly the whole cap counted as slack.
- **Fix.** Before its admission, a job's slack is 0.5% of its cap, which every stated cap includes as a margin. A job whose VMs only wait still gives way, because waiting costs more.
- **Considered.** Never giving way before the admission. A high-priority job or a cancel would then wait for the whole listing of a large job.
- **Cost.** A high-priority job or a cancel waits for the listing of a job whose cap is below 400 times the cost of its restart.
- **Test.** `TestJobIsPreemptedBeforeItsAdmissionOnlyUnderALargeCap`.
