# Order of receipts across jobs

## Problem

Runs of receipts were ordered by the coordinator's clock alone. A test gave one run a future start time, edited the source
and copied again. The old receipt stayed in force, and `verify` reported the intact copy as `altered`.

## Options

| Option | Outcome |
|---|---|
| Document that clocks must agree | Rejected: one job with a wrong clock would affect every later job |
| Report the newest run's start with the listing's result | Not built: a resumed listing can end without an inventory page |
| Report it in the first page of a scan | Failed the test that pages do not depend on the responder's state |
| Report it in every page, keep it in the listing's checkpoint, and raise the pass's start when the listing is sealed | Chosen: about 10 bytes per page, and no further request |

## Equal starts

If two jobs both run behind the newest run, and the first writes no receipt, they get the same start. Their intents
[differ by the job's ID](bug-326-intents-with-one-start.md).
