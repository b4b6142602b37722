# A pause forfeited leases, and `cluster down` grants

- **Found by** a model testing the product.
- **Symptom.** With slow boots and a stop executable that takes 3 s, each pause was charged every VM's whole lease. With a slow link, `cluster down` killed the gateways after 15 s.
- **Cause.** A job that was releasing its VMs waited 1 s for the provider, which suits only a job that is done. A suspension drained for as long as chunks arrived.
- **Fix.** A pause waits for a stop as long as that call may take, or until the lease has ended. A suspension stops its gateways after 8 s, with their final reports.
- **Considered.** The long wait for every outcome. It would add the stop time to each job's duration.
- **Cost.** A pause takes as long as its stops. `cluster down` may drop chunks in flight, which are sent again.
- **Tests.** `TestPauseWaitsForSlowStopsAndForfeitsNoLease`, `TestSuspensionStopsGatewaysWhoseDrainIsSlow`.
- **Checked** by a second model. The suspension test never slowed its links, and passed without the fix. It now requires a drain that lasts, and fails without the fix.
