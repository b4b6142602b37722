# Bug 675: a stalled partner leaves the streamed requests of the others idle (open)

**Found by** a model's reading, during the fix of [bug 517](bug-517-stall-discards-streamed-parts.md). It has not been run against Amazon S3.

**Cause.** A part has four open ranges, and one ends only when all destinations have it. While one partner stalls, the others' requests get no bytes.
[Users report](https://github.com/ncri/s3_uploader_example/issues/3) that Amazon S3 closes such a request after about 20 s. The open parts are then sent and billed again. No data is lost, and the job does not pause.

**Options,** neither of them built:

- Drop the trailing destination from the part after 10 s. That also ends a destination that is merely slow, and sends its parts again outside the planned multicast.
- Withhold a few bytes of each range, and send one every few seconds. Only the real service can show whether that keeps a request open.

**Test.** `TestKnownBug675StalledDestinationLeavesTheRequestsOfOthersIdle`.
