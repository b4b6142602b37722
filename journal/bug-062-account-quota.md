# Concurrent jobs deadlocked on an account-wide VM quota

- **Found by** a model testing the product.
- **Symptom.** Under `provider_max_vms` 3, two jobs held two VMs and one, and each needed three. A job that only waited had no reason, and was paused as hung.
- **Cause.** The account's quota trimmed a job's first VMs one by one, after the all-or-nothing claim of the regions. It set no reason, and did not count as a queue.
- **Fix.** The first VMs of the endpoints are rented together or not at all. A job that gets none releases its regional claims, names the quota, and is queued.
  A silent gateway is also given up if its replacement needs the account's last VM.
- **Considered.** Dividing the account's quota evenly, as a region's. A share below a job's endpoint count is useless, so jobs take turns.
- **Cost.** None.
- **Tests.** `TestJobsTakeTheAccountQuotaInTurn`, `TestJobPausesIfTheAccountQuotaIsBelowItsEndpoints`, `TestSilentGatewayIsReplacedAtTheAccountQuota`.
