# Resending lost parts

## Problem

The gateway that completed a large object also resent its lost parts, inside the completion task. That task has no
payload, so the coordinator saw neither work nor progress. It kept the other VMs idle, could not price the resend, and
guessed "the whole object" for any completion that a pause interrupted.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Report the resend's progress | Corrects the status, but one gateway still sends everything |
| List again | A listing does not see staged parts, so the job is quoted for the whole object, and pays for a listing of all others |
| Lease the original range segments again | Their records are deleted when they finish, and their demands are not those of the lost parts |
| The completion returns new ranges, derived from its own manifest | Exact demands per destination and no new file. They reuse the finished ranges' indexes, so ordering and restoring are unchanged. |

## Results

`go test ./test/faults -run SchedulesKeep -v -seeds 9156,9412,9532`, one run each on a shared AMD EPYC guest. The
earlier run had 5 cores and a higher load, and the later binary had other changes too, so only the stalls are comparable.

| Seed | Longest stall before | After | Spend before | After |
|---|---|---|---|---|
| 9156 | 12.0 s | 1.2 s | $0.00658 | $0.00671 |
| 9412 | 11.3 s | 1.2 s | $0.00873 | $0.00859 |
| 9532 | 17.0 s | 0.6 s | $0.01138 | $0.01083 |

Seeds 9412 and 9532 also paused in the earlier run. They now paused once, when the loss was found, and finished under their stated caps. Those caps were 2.1 to
2.3 times the remaining spend, probably because the estimate prices bytes that one destination lacks like bytes that both
lack. An average price would be tighter, but too low whenever the drain delivers the cheap bytes, so it was not used.

The simulated 14 GB object that loses every part now finishes under its first stated cap. Its test replaces the one in
which a completion resent half of the parts.

## One loss that was found in two steps

Seed 10195, one of 300 new schedules, paused at its stated cap with no fault in between. It had deleted a data file and one
of two part logs. The next completion stopped at the missing records, and reported 3.7 MB. Only the one after that hashed the
file, and found that records for another 5.7 MB described holes. A completion that lacks parts now hashes the others too.
