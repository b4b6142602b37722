# Bug 133: a lying relay paused the job

- **Found by:** a model testing the product.
- **Denied chunks, fixed:** A corrupt chunk counted only against the relays that admitted receiving it. If no relay of a region on its path does, it now counts against all of them.
  `TestCorruptingRelayThatDeniesReceivingChunksIsReported` fails without that.
- **Cost:** The honest relays of that region may be replaced with the faulty one.
- **Whole grant, not reproducible:** A relay that reports more than four times its VM's rate is already released. See `TestRelayThatReportsEveryGrantAsSpentIsReplaced`.
- **Open:** A false spend below that rate still uses up a tight cap. Bounding it needs the bytes that trusted gateways sent to each relay, which no report has. That was not built.
  See `TestKnownBug133RelayThatReportsAPlausibleFalseSpendPausesTheJob`.
