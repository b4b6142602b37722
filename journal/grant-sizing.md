# Grant windows, deposits and the end of a tight job

## Problem

A lost gateway forfeits its unspent grant, a small grant throttles, and prepaid leases are unavailable exactly when the last bytes need money.
Real runs below shared a 32-core machine at load averages of 100 to 280, so only their costs and outcomes mean anything, not their times.

## Windows

| Option | Result |
|---|---|
| 0.25% of the job per gateway, all within half the slack; mark step within a quarter | With 42 gateways, a full restart during a provider outage took 70% of the slack (ledger $0.227, invoice $0.136). Failed starts also forfeited a lease each. |
| Also at most 2% of the job for all windows and 1% for the step; no start while the provider is down | Chosen. The same story, simulated with 16 gateways: ledger $44.75, bill $43.62. One killed relay in a 58 s job: $49.23 against $49.16. |
| Fixed windows | In a 2 GB job with 5% slack, some of 17 gateways were blocked in 24 of 38 half-second samples. |
| Widen a window up to 4x after each stall | Chosen. 13 of 54 and 13 of 51 samples. No gain in time was shown: 29 s and 28 s against 21 s, on a plan that was 8% slower and under varying load. |

## Projection

- The first projection counted a chunk as paid once the source sent it. In a 12 MB job the chunks in flight looked like savings: the job replanned faster twice and paused at 93%.
  Plans and savings now count delivered bytes only. The decision to pause still counts sent bytes, so that both errors are on the safe side.
- A compression ratio worse than its bound (0.6 against 0.5) was first a surcharge at the current plan's prices. The simulated job alternated between faster and cheaper plans and paused with $0.01 left of $16.93.
  The solver now gets the realized ratio.
- The reserve of a replan was 2% of the remaining cost, which vanishes at the end of a job while a loss costs the same. A replan now also keeps 0.75% of the spend so far.
  The simulated job then finishes under a binding cap with 7% of unplanned packet overhead, or with relays killed at 50, 70, 90 and 98%.

## The tail

Jobs with 5% slack paused at 98% with 1-3% of their cap unspent. It was held in 8 s leases, allowances and the money kept back for a cancel.
Such a job now shortens its leases to 3 s beyond its projected end, and may use the cancel's money. A leader change in those last seconds costs it its gateways, which is better than a certain pause.
The first attempt chose the lease from the slack net of current deposits, so each shorter lease created the slack that lengthened the next one.

The 12 MB job at its stated minimum cap was short for another reason too: the quote allowed 2 kB/s of control traffic per VM, and a trace showed about 2.6 kB/s before heartbeats between gateways. It now allows 4 kB/s. Doubling the packet overhead as well made the quote refuse the 2 GB job at 5% slack.
