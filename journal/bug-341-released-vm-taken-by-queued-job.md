# Bug 341: queued jobs took the VMs that a job had released for another job's relay

- **Found by:** a model testing the product. **Fixed.**
- **Symptom:** Under `provider_max_vms`, jobs whose caps need a relay made no progress for minutes, and several of them paid for a restart.
- **Cause:** A job released its VMs so that an older one could rent its relay. The next queued job rented its endpoints on them before the older one had a new plan,
  waited for two boots, and gave way in turn.
- **Fix:** A job without gateways leaves one VM of the account for each relay that a running job lacks. High-priority jobs and cleanups are exempt.
  In 1,500 simulated loads of two to four jobs, those with over 35 s without progress fell from 15 to 7.
- **Cost:** A queued job may start later.
- **Test:** `TestQueuedJobsLeaveTheReleasedVMToTheJobThatWaitsForItsRelay`.
