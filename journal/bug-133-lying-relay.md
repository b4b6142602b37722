# Bug 133: a lying relay paused the job

- **Found by:** a model testing the product.
- **Denied chunks, fixed:** A corrupt chunk counted only against the relays that admitted receiving it. If no relay of a region on its path does, it now counts against all of them.
  `TestCorruptingRelayThatDeniesReceivingChunksIsReported` fails without that.
- **Cost:** The honest relays of that region may be replaced with the faulty one.
- **Whole grant, not reproducible:** A relay that reports more than four times its VM's rate is already released. See `TestRelayThatReportsEveryGrantAsSpentIsReplaced`.
- **Spend without bytes, fixed:** A relay is also released once its spend exceeds the price of the bytes that it reports by the cost of its buffer. An honest
  meter has no such excess. `TestRelayThatReportsMoreSpendThanItsBytesCostIsReplaced` fails without that.
- **Given up, after an attempt:** A relay that overstates its bytes and its spend together, below that rate, still uses up a tight cap
  (`TestKnownBug133RelayThatReportsAPlausibleFalseSpendPausesTheJob`). The attempt released the largest relay once the bytes billed to a region exceeded
  1.25 times those that it received, for three windows. That stopped a relay that added a whole VM's rate. One that added a quarter of it passed, and paused jobs with
  caps of 1.01 to 1.05 times their cost. A lower tolerance would release honest relays, whose headers and retransmissions look the same and are really billed.
