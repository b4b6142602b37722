# Separation under a cap that binds

## Problem

With `bench/fullsize --final-check --large-faults --step 250ms` the median was 87% of the ideal, and the worst run 59%. The guess was that separation costs too much,
because it pays the source's egress twice. That held for one weak run in six. The timelines of the others showed the opposite:

- Between three providers the cheapest tree is often a star, so a catch-up costs almost no further egress. The ideal sends to the healthy destination throughout the outage.
  The controller refused, because the cap did not cover a catch-up of *all* remaining bytes plus 2%. These were the weak runs whose cause [had not been found](waiting-out-outages.md).
- A job that did separate planned as if the outage would never end, and sent the catch-up after everything else. The links to the other destination then idled.

## Design

Each solve of the fleet during a separation measures its *gain*: by how many seconds one second of it advances the job's end, against waiting. It sends a tenth of the remaining
work to the served destinations with 0, 1/8, 1/4, 1/2 or all of the slack, and solves the rest for all. The best share is the served destinations' budget.

| Gain | The cap covers the whole catch-up | It does not |
|---|---|---|
| At least 0.1 | Separate | Separate, and set aside only what has been deferred. End it when the gain is gone, or the slack would not pay for the wait |
| Less, and the cap binds | Wait for the job's remaining time, at most half of the retry timeout, then separate | Wait |

Under a binding cap, a recovered destination rejoins at once, and its catch-up is a second demand. A loose cap still serves the healthy destinations first.

## Steps

Efficiency in percent, one deterministic run each. Each column adds to the one before. An empty cell was not run.

| Seed | Before | Separate by gain; rejoin at once | Budget by gain also if covered | Rejoin if the served plan binds | Postpone; step of the limit record |
|---|---|---|---|---|---|
| 33003 | 76.9 | 79.0 | 83.5 | | 86.9 |
| 33005 | 82.1 | | 85.6 | | |
| 33008 | 85.5 | 90.5 | 91.0 | | |
| 33009 | 80.6 | 87.2 | 87.2 | | |
| 33011 | 87.8 | | 87.8 | | 90.0 |
| 33013 | 81.2 | | 88.7 | 88.7 | |
| 33015 | 87.7 | | 89.6 | 92.6 | |
| 33016 | 79.4 | | 87.4 | | 86.9 |

In the last column, 33003 gains by postponing (87.2 with a wait alone), and 33011, which never separates, by the step.

| Seeds | Version | Median | Worst |
|---|---|---|---|
| 61001-61030 | Before | 91.4 | 68.3 |
| | All of the above | 92.6 | 72.1 |
| 62001-62030, fresh | Before | 87.3 | 58.6 |
| | With the two changes below | 91.3 | 76.9 |

With the rule for subsets below and other changes of that day, the fresh seeds have a median of 91.6 and a worst run of 76.0. The fix for a second fault came after all of these runs.
In the table's runs of the fresh seeds, 12 gain over 3 points, and the largest losses are 1.6 and 1.4. The two sets differ by 4 points before the change, so a median of 30 seeds is that uncertain.

| Further change | Cause | Gain by itself |
|---|---|---|
| Up to five tasks per gateway for each of two large demands | A task stays open until it is confirmed. With one, a catch-up and the main demand together sent 47 of 59 Gbps | Seed 61011 from 76.5 to 85.0; five others -0.9 to +0.7 |
| The catch-up's slack counts as planned | Gateways held 8% of it for their autonomy, and a leader change forfeited $45-60 | Not measured apart. A test's commitment falls from $2.33 to $1.24 |
| The step of the spend limit record is at most 2% of the slack (in the last column above) | A leader change with one VM that never reports forfeits the step, which was 20 s of spend: $38 of a slack of $350 | Seed 33011 from 87.8 to 90.0. Under such a cap a silent work store now stops the transfer after about 5 s |

## What failed

| Tried or seen | Result |
|---|---|
| Never set aside the whole catch-up while the gain is positive | +0.3, 0 and 0 points on three seeds. It gives up the promise that covered destinations finish, so it was dropped |
| Separate at a gain of -0.04, on the cheapest plan | 83.5 against 87.2 for waiting. A separation has costs that the plans omit, hence the threshold of 0.1 |
| Continue until the slack is zero | The wait that followed cost the rest, and the job paused at 56% of its cap. A separation now leaves 0.25% of the remaining cost, and the fleet for 16 boots |
| A release of 200 TB to 24 partners fell from 54.7% to 46.3% | A job with subsets sends the others while it waits, so its gain was overstated. A gain now counts only if the outage blocks 75% of the payload: 52.6% |
| A job of 1.5 PB (seed 14) paused with 39% of its cap unspent | A second fault made the gain incomputable, and the job fell back to setting aside a whole catch-up. It now ends the separation and waits |
| A job with a catch-up paused at 99% with enough money | Bytes in flight were deducted from all demands in proportion, so the estimate that decides on a pause was no lower bound. They now count for the widest demand first |

## Open

- The ideal knows each outage, and sends to that destination ahead of it. With a star it also serves each destination at its own link's rate, whereas a plan advances all demands in proportion.
  That probably explains the runs that stay below 85%, and was not checked.
- A new leader of a job without VMs forgets when a postponed separation is due. The job then separates at its last attempt before the retry timeout.
- A new leader also forgets an isolated relay region, and cannot detect it again before a VM has booted there. Seed 33011 rented VMs there for 20 minutes.
- Near its limit a separation can end and start again within a minute or two, as in seed 14 at 1.5 PB.
- A profitable separation still starts after three boots, which costs about 1% per outage.
