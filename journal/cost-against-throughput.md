# Cost against throughput: Skyplane, Cloudcast and this planner

## Problem

A relay can make a copy faster, but each hop is billed. The planner must say how much speed a dollar buys when one
source feeds several destinations. Egress is about 99% of the bill in the example below, so the answer depends on how
many paid links each byte crosses, and on how often it leaves the source, whose 8 VMs send at most 80 Gbps.

## Options

The models were rebuilt from descriptions of their formulations. Neither system's own code was run.

- **Direct.** One link per destination. Money buys only VMs, until the slowest link is at the VM limit.
- **Skyplane** (`--strategy unicast`). Flows through relays, with integer VM counts, for one destination. It minimizes
  cost at a given rate, so a cap needs a search over rates. Two destinations are two flows: each byte leaves the source
  twice, and a shared hop is paid twice.
- **Cloudcast** (`bench/planner/stripes.go`). Multicast: the data is cut into equal stripes, and each stripe gets a tree
  through one binary variable per link. It minimizes cost at a given time. A shared hop is paid once, but a tree's share
  is a multiple of one stripe, and the integer program grows quickly.
- **Trees with continuous rates** (`--strategy multicast`). Any tree carries any share. Multiplying the cap by the rate
  makes it a linear constraint, so one solve answers "fastest under this cap".

## Numbers

100 TB from `aws:eu-central-1` to `gcp:asia-northeast2` and `azure:eastus`, on 40 measured regions, with
`hopcopy plan --reserve 0`:

| Cap | Direct | Unicast | Trees |
|---|---|---|---|
| Lowest accepted | $18,169 | $18,169 | $17,921 |
| $18,000 | refused | refused | 34.6 Gbps |
| $18,200 | 22.7 Gbps for $18,181 | 22.7 Gbps | 38.9 Gbps |
| $18,500 | the same | 27.0 Gbps | 47.9 Gbps |
| $19,000 | the same | 35.3 Gbps | 76.1 Gbps |
| $25,000 | the same | 40.0 Gbps for $19,362 | 80.0 Gbps for $19,040 |

With 8 stripes and two destinations, the stripe model's proved optimum cost a median 0.12% more than continuous trees at
10 regions. At 40 regions CBC proved none of five in 20 s, and its best plans cost a median 13% more.
[branch-and-price.md](branch-and-price.md) has the whole comparison.

## Decision

Trees with continuous rates. Unicast and direct stay as strategies, for baselines.

The curve is steep: 6% more money buys 2.3 times the rate in this example, and 2.7% between $18,500 and $19,000 buys
59%. So each percent held in reserve costs much speed, and a solver that is 1% off in cost is not good enough. That is
why the retry reserve is 2%, and shrinks under a tight cap.
