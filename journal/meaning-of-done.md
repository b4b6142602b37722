# What `done` must mean

## Problem

A job was done when its receipts covered its listing. Regression tests showed three ways to end as `done` with an
incomplete copy:

1. While a job was paused or interrupted, a copy was deleted, a source file edited and another added. The resumed job
   relied on its old listing.
2. An object was deleted between its verification and the write of its segment's receipt file.
3. An object was deleted after its receipt was written, as by `rm -r DESTINATION/*`, which spares `.hopcopy/`.

No check can close the interval between itself and the report of `done`. The goal was to bound what can be missed,
at no cost to the tail of a job without faults.

## Options

| Option | Outcome |
|---|---|
| Compare again at the end of every job | Not built: it adds a whole listing to every tail |
| Stat every object when its receipt is written | Not built: one more billed request per object, and it misses case 3 |
| After each receipt file, stat that segment's oldest object and the pass's first | Chosen for cases 2 and 3: two requests per segment. It detects an emptied destination, not a single deletion |
| List again as soon as a stopped job continues | Not built: a listing does not see staged parts, so the job would be quoted for them again |
| List again after the rest of the pass is copied | Chosen for case 1 |

The second listing costs money, so a paused job's required cost includes an estimate of it. A restart within one lease
does not count as a stop, so a crash under a tight cap does not also have to pay for a listing.

A new pass starts its counters at zero, and the fault harness requires that counts do not decrease unless state was
destroyed. Clients therefore see the previous pass's counters until the new listing is sealed. The first version
reported the new pass number with them, and 2 of 60 fault schedules then saw a count decrease within one pass.

One existing test used a pause to change source files, and expected them to fail by name. They are now copied, so that
test changes them while the job runs.

## A destination that has nothing left to receive

The checks above run only when a receipt file is written. An independent trial emptied one destination after its last
receipt, while the other still copied. Both sentinels then appeared, in 2 of 2 trials, while the first held 0 of 1,000
objects. Without a sentinel, such a job ended as `done`; the documentation had listed that as a limit.

| Option | Outcome |
|---|---|
| Require that the destination lists any object | Not built: `rm -r DESTINATION/*` leaves dot files |
| Let the source gateway ask all destinations before each sentinel segment | Not built: a broad glob has thousands of segments, and each would read all receipts |
| The listing names one sample key per destination, an unchanged one if there is any | Chosen: it survives the loss of gateways, and costs one request |

The final check now stats that key. The coordinator runs the same check once at every destination before it leases a
sentinel segment, which adds one round trip and one read of the receipts to jobs that have sentinels.
