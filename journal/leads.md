# Leads from the first independent checks

The models that found bugs 1 to 143 also listed what they had only read, or seen once. This is the result of each lead.

| Lead | Result |
|---|---|
| The race of bug 26 in `--delete`, withdrawals, staging and metadata writes | Same cause as [26](bug-026-swapped-symbolic-link.md), whose fix covers them |
| A partner's link at next week's destination root | Repeated: [325](bug-325-link-at-destination-root.md) |
| A late copy, completion or PUT under `--deliver-once` | Repeated for a PUT: [184](bug-184-late-put-delivers-twice.md). A reused object is read and then written like any other |
| A fence on S3 gives corrupt bytes a valid checksum | Repeated, and fixed with [10](bug-010-damaged-copy-adopted.md) |
| A complete delivery record is rewritten as unfinished | Repeated: [163](bug-163-complete-record-rewritten.md) |
| Intents lack the copied-back flag; a copy without receipts is not protected | Both repeated, and fixed with [18](bug-018-unrecognized-origin.md). `TestIntentOfARestoreMarksTheObjectAsAnOriginal`, `TestCopyOfAnUnfinishedJobWithoutReceiptsDoesNotReplaceItsOriginal` |
| A large sentinel is published over a failed object after a restart | Repeated: [144](bug-144-large-sentinel-after-failover.md) |
| A loss of state drops a `--deny-region`; a cap raise is dropped during a refusal | Both repeated, and fixed with [40](bug-040-commands-and-state-loss.md) and [38](bug-038-stop-while-finishing.md) |
| Two endpoints of one server in different regions | Repeated: [160](bug-160-endpoint-alias-across-regions.md) |
| `--copy-links` exposes a private file; errors echo a SAS token | Both repeated: [190](bug-190-followed-link-exposes-file.md) and [178](bug-178-mistyped-url-token.md) |
| A gateway that crashes at every start | Repeated: [146](bug-146-gateway-crash-loop.md) |
| A spend mark of an unknown version | Repeated: [148](bug-148-unknown-mark-version.md) |
| A refused job's spend rose at a restart after an outage | Repeated: [147](bug-147-unwritten-mark-is-charged.md) |
| A job that was submitted during an outage was lost | Repeated: [196](bug-196-submit-lost-with-state.md) |
| An absent leader; a leader that is cut off from all gateways | Both repeated: [153](bug-153-absent-leader-keeps-vote.md) and [154](bug-154-isolated-leader.md) |
| Three destinations in the source's region paused under a loose cap | Repeated with eight: [176](bug-176-finish-requests-not-quoted.md) |
| A corrupt name of a receipt run | Repeated: [174](bug-174-run-name-overflow.md) |
| `complete.json`, `delivery.json` or `owner.json` as a directory | No hang on real processes. With the first, `verify` fails after 31 s and names the directory, and a job is `done` after 32 s. The second has no effect. With the third, a job with `--retry-for 10s` pauses after 41 s and names it |
| A late `PUT owner.json`; a `sas_url` with a path | Both repeated: [185](bug-185-late-owner-record.md) and [156](bug-156-sas-url-path.md) |
| Two jobs get one start | Repeated in a unit test: [326](bug-326-intents-with-one-start.md) |
| A `done` event was missing once | That run was not explained. Three causes of missing or late events were found: [149](bug-149-webhook-events-lost-with-state.md), [229](bug-229-events-wait-for-their-region.md) and [239](bug-239-paused-event-after-done.md) |
| A month's end | [127](bug-127-unpriced-spend.md), [158](bug-158-tier-guard.md) and [230](bug-230-outage-spend-in-later-month.md). `TestBillStaysWithinTheCapAcrossAMonthsEnd` |
| An upgrade with buckets | `TestUpgradeResumesAPausedOverwriteOfBuckets` and `TestReleasedBucketJobResumesFromItsStagedParts` pass |
| Buckets on a `--server` cluster | [18](bug-018-unrecognized-origin.md) and [188](bug-188-server-single-object-source.md). `TestHostsGetTheRemoteOfTheCoordinatorAndEventsNameTheClient` |
| Gateway and relay certificates against the API | Each is refused: `TestEachRouteAdmitsExactlyItsCallers`. A relay has a gateway's role |
