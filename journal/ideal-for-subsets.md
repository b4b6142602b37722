# The ideal time with subsets and outages

## Problem

The ideal had one price per GB and solved a linear program at every event, with exact Steiner trees. One price cannot describe a planner that sends
other subsets while a destination is down, 24 destinations have no exact dynamic program, and a job of 60 hours has over 10,000 events.
The controller is scored against this time, so it must never be too long.

## Options

| Option | Why not, or why |
|---|---|
| All demands advance in proportion at each instant | Not a bound: a planner that knows the outage does better, so it would flatter |
| The product's planner on each interval | Not independent, and heuristic trees are too expensive, which also flatters |
| A price per demand, by subgradients over all events | An estimated 50 rounds of thousands of programs each. Not built |
| One program over epochs at their mean capacities | Not a bound by itself, since a planner rents VMs when links are fast |
| **That program's dual values, integrated over each second** | Any prices prove a bound. Poor ones only make the ideal faster |

A destination with an outage may get its data on a tree of its own from the source, or wait. No policy may copy from another destination's store later,
and the bound must be extended once hopcopy can.

Each demand's value is lowered until no tree in any epoch delivers more than it costs. Trees come from dual ascent with branching on the relays, which shares no code with the
planner, and which agrees with Dreyfus-Wagner on 200 random graphs. Under a tight cap 0.1% of cost is percents of time, so the ascent alone would be too weak.

## Results

On six two-destination scenarios of 100 TB, where the earlier ideal applies too, the bound was 0.999, 0.976, 0.994, 0.995, 0.986 and 0.982 of it.
So an efficiency against the new ideal is up to 2.4% lower. The likely cause is that an epoch averages the cuts and the drift of its links.
The earlier ideal remains for up to three destinations without subsets or outages.

On a loaded host, 15 PB to four destinations took 10-20 s, and 2 PB to 24 destinations with 40 subsets one to over two and a half minutes. A link gets its
row only when a solution exceeds it, which keeps the dense simplex small.
