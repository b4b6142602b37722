# The invoice exceeded the spend after the coordinators stalled

- **Found by** a model testing the product.
- **Symptom.** After all coordinators were frozen for 7 s during a boot, each gateway's control traffic was about 12 KB higher on the invoice than on the bill.
- **Cause.** A gateway gives up a handshake after 2 s. The coordinator answers it later, and the gateway's meter counts only bytes that it reads.
- **Fix.** Reports count the handshakes that were given up on an established connection. The coordinator charges 5 KiB for each, at most three per second of the VM's life.
- **Considered.** Charging the gateway's control allowance. A long stall would exhaust it, and the gateway could then never attach.
- **Cost.** An added field. A gateway that never reports again is covered only by its forfeited allowances.
- **Tests.** `TestReportCountsOnlyHandshakesThatAFrozenCoordinatorMayStillAnswer`, `TestAbandonedHandshakesAreChargedUpToWhatTheLifetimeAllows`.
