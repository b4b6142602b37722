# Partners at their own rates

## Problem

A release of 200 TB to 24 partners with uneven subsets reached 47-53% of the ideal in the simulator. The guess was that a plan serves all
demands in proportion, so that the weakest partner slows the others.

## Rule

Each solve of the fleet gives every subset a price: the dual value of its demand. All subsets keep a common rate, and each may exceed it on routes that cost less than
its price. A subset without a usable route waits at the source.
