# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code
of its time; the [manual](../README.md#documentation) describes today's. Start with [cost against throughput](cost-against-throughput.md),
[recovery](recovery.md) and [the meaning of done](meaning-of-done.md).

The *main job*, or *first target*, copies 100 TB in 90 million objects to two other providers. The *second target* copies 15 PB in 6 billion objects to four destinations, on 300-400 gateways.
Each `bug-NUMBER-*.md` file has one bug's symptom, cause and fix, and is not listed here.

| Topic | Entries |
|---|---|
| Results and comparisons | [baseline](baseline.md), [cost-against-throughput](cost-against-throughput.md), [where-the-time-goes](where-the-time-goes.md), [large-fleet](large-fleet.md), [release-comparison](release-comparison.md), [measurements-of-earlier-versions](measurements-of-earlier-versions.md), [measurements-c4617ce](measurements-c4617ce.md) |
| Planning and prices | [branch-and-price](branch-and-price.md), [many-destinations](many-destinations.md), [planning-reserve](planning-reserve.md), [floor-cost](floor-cost.md), [tight-cap](tight-cap.md), [volume-tiers](volume-tiers.md), [built-in-prices](built-in-prices.md), [billed-overhead](billed-overhead.md), [unknown-costs](unknown-costs.md), [quoted-time](quoted-time.md), [link-measurement](link-measurement.md), [residency](residency.md) |
| The cap and the monthly budget | [spend-meter](spend-meter.md), [grant-sizing](grant-sizing.md), [spend-mark](spend-mark.md), [coordinator-upper-bounds](coordinator-upper-bounds.md), [untrusted-reports](untrusted-reports.md), [recorded-stops](recorded-stops.md), [required-cost-during-an-outage](required-cost-during-an-outage.md), [monthly-budget](monthly-budget.md), [metered-spend](metered-spend.md) |
| Control of a running job | [controller](controller.md), [partners-at-their-own-rates](partners-at-their-own-rates.md), [replanning](replanning.md), [slow-links](slow-links.md), [slow-link-reports](slow-link-reports.md), [overload](overload.md), [large-fleet-faults](large-fleet-faults.md), [separation](separation.md), [waiting-out-outages](waiting-out-outages.md), [gateway-autonomy](gateway-autonomy.md), [ramp-and-tail](ramp-and-tail.md), [dispatch-order](dispatch-order.md), [segment-size](segment-size.md), [segment-return](segment-return.md), [inspection-after-a-loss](inspection-after-a-loss.md), [projections](projections.md), [gateway-exit-causes](gateway-exit-causes.md) |
| Coordinators and the work store | [leadership](leadership.md), [coordinator-restart](coordinator-restart.md), [finding-the-leader](finding-the-leader.md), [work-store-identity](work-store-identity.md), [work-store-ownership](work-store-ownership.md), [idle-cpu](idle-cpu.md) |
| VMs and concurrent jobs | [rented-coordinator](rented-coordinator.md), [coordinator-successor](coordinator-successor.md), [termination-times](termination-times.md), [host-pool](host-pool.md), [one-allocator](one-allocator.md), [warm-vms](warm-vms.md), [finished-jobs](finished-jobs.md), [ownership-by-range](ownership-by-range.md) |
| Data plane | [recovery](recovery.md), [flow-control](flow-control.md), [pacing](pacing.md), [receiver-assigned-rates](receiver-assigned-rates.md), [rate-times-delay](rate-times-delay.md), [peer-selection](peer-selection.md), [pieces](pieces.md), [lost-parts](lost-parts.md), [hop-encryption](hop-encryption.md), [relay-cpu](relay-cpu.md), [small-vms](small-vms.md), [stateless-destinations](stateless-destinations.md) |
| Sending fewer bytes | [compression](compression.md), [transcoding](transcoding.md), [transcoding-measurements](transcoding-measurements.md), [content-reuse](content-reuse.md), [suppliers](suppliers.md), [fleet-hashing](fleet-hashing.md) |
| Listing and comparison | [incremental-comparison](incremental-comparison.md), [parallel-listing](parallel-listing.md), [sharded-listing](sharded-listing.md), [listing-order](listing-order.md), [listing-cost](listing-cost.md), [listing-cpu](listing-cpu.md), [scale](scale.md), [growth-bounds](growth-bounds.md) |
| What happens to each key | [one-decision-per-key](one-decision-per-key.md), [existing-objects](existing-objects.md), [selection](selection.md), [removed-objects](removed-objects.md), [copies-without-receipts](copies-without-receipts.md), [swapped-locations](swapped-locations.md), [overwrite-intents](overwrite-intents.md), [restores](restores.md) |
| Completion, receipts and reports | [meaning-of-done](meaning-of-done.md), [fencing-token](fencing-token.md), [duplicate-writes](duplicate-writes.md), [sharded-check](sharded-check.md), [verify-as-a-job](verify-as-a-job.md), [nested-verification](nested-verification.md), [receipt-order](receipt-order.md), [receipt-history](receipt-history.md), [attributes-in-receipts](attributes-in-receipts.md), [delivery-record](delivery-record.md), [senders-record](senders-record.md), [one-count](one-count.md), [status-page](status-page.md), [unresolved-changes](unresolved-changes.md), [errors-are-not-absence](errors-are-not-absence.md), [page-outcomes](page-outcomes.md) |
| Deliveries to partners | [watch](watch.md), [delivery-file](delivery-file.md), [complete-only](complete-only.md), [subtree-sentinels](subtree-sentinels.md), [lost-sentinel-receipt](lost-sentinel-receipt.md), [shifted-filters](shifted-filters.md), [filter-of-another-root](filter-of-another-root.md), [withdrawn-keys](withdrawn-keys.md), [watch-start](watch-start.md), [partner-allowlists](partner-allowlists.md), [recipient-records](recipient-records.md) |
| Buckets: correctness and access | [bucket-stores](bucket-stores.md), [store-checks](store-checks.md), [conditional-bucket-writes](conditional-bucket-writes.md), [unanswered-writes](unanswered-writes.md), [bucket-limits-and-attributes](bucket-limits-and-attributes.md), [partner-buckets](partner-buckets.md), [delegated-credentials](delegated-credentials.md), [local-bucket-path](local-bucket-path.md) |
| Buckets: speed and cost | [bucket-requests](bucket-requests.md), [buckets-in-flight](buckets-in-flight.md), [bucket-throttle-baseline](bucket-throttle-baseline.md), [uneven-key-ranges](uneven-key-ranges.md), [hedged-requests](hedged-requests.md), [request-sequence](request-sequence.md), [fixed-costs](fixed-costs.md), [streamed-parts](streamed-parts.md), [billed-writes](billed-writes.md), [bucket-cpu](bucket-cpu.md), [destination-backlog](destination-backlog.md), [s3-request-templates](s3-request-templates.md), [azure-block-checksum](azure-block-checksum.md) |
| Directories | [durable-commit](durable-commit.md), [small-objects](small-objects.md), [per-object-costs](per-object-costs.md), [large-objects](large-objects.md), [conditional-rename](conditional-rename.md), [directory-delivery-claims](directory-delivery-claims.md), [directory-integrity](directory-integrity.md), [directory-modes](directory-modes.md), [copy-permissions](copy-permissions.md), [name-folding](name-folding.md), [tmpfs-sources](tmpfs-sources.md) |
| Formats and code structure | [formats-of-the-second-target](formats-of-the-second-target.md), [configuration-syntax](configuration-syntax.md), [large-types](large-types.md), [shared-routines](shared-routines.md), [retained-duplicates](retained-duplicates.md) |
| Emulation and simulation | [link-shaping](link-shaping.md), [low-rate-cpu](low-rate-cpu.md), [simulation](simulation.md), [ideal-for-subsets](ideal-for-subsets.md), [second-target-in-the-simulator](second-target-in-the-simulator.md) |
| Testing | [fault-harness](fault-harness.md), [independent-check](independent-check.md), [independent-check-of-progress](independent-check-of-progress.md), [model-test](model-test.md), [last-known-histories](last-known-histories.md), [decision-mutations](decision-mutations.md), [released-fixtures](released-fixtures.md), [shared-test-fixture](shared-test-fixture.md), [test-duration](test-duration.md), [intermittent-health-and-term](intermittent-health-and-term.md), [audit-withdrawn-sentinel](audit-withdrawn-sentinel.md), [replaced-scripts](replaced-scripts.md), [leads](leads.md) |
