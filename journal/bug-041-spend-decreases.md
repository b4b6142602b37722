# The reported spend fell after a rollback

- **Found by** a random fault schedule (seed 9600229), and on real processes by a model testing the product.
- **Symptom.** After a restore from a 0.4 s old copy with all gateways dead, `spent_usd` was 4-8% lower than before, and below the invoice.
- **Cause.** The status waited 5 s for the gateways to confirm the restored records, and then showed those records although nothing had confirmed them.
- **Fix.** At that timeout the ledger takes a floor: the most that lost records can have reported. Clients see the higher of the floor and the settled spend.
  The floor withholds nothing, and is forfeited only if the job stops below it. A new mark records it.
- **Considered.** Waiting for the gateways blocks the status for minutes. Forfeiting at the timeout makes each failover during a boot cost money.
- **Tried.** The whole commitment as the floor for booting gateways too. In a later check, a small job was then charged 3.9 times its invoice for a failover during its boot.
  A mark now follows each slow boot once that gateway spends, so a gateway that is booting in the restored records counts only with its VM time so far.
  Jobs whose first leases are under 0.5% of their cost keep the whole floor, and forfeit it only if they stop within seconds of that boot. Marks for them too shifted the random
  numbers of `TestSlowStoreKeepsItsRateAndDoesNotSlowTheOtherDestination` to 936 s, over its 934.5 s. Without any boot mark, seeds 1-6 take 930-935 s, so that limit is within the noise.
- **Cost.** Up to one mark for each slow boot. After a failover with a silent gateway, the reported spend runs ahead by its commitments and one step of the mark, which a job that stops earlier forfeits.
- **Without a mark.** A forfeit was reported after 5 s if the work store was not writable. If the state was then rolled back, and the VM had not been stopped and confirmed
  the old records, the spend fell from $0.75 to $0.07. The reported spend now omits such a forfeit, and its job does not stop, until a mark records it, the stop is confirmed or the lease ends.
  A new leader cannot omit it, because its predecessor may have reported it, so its status requests wait as long. A floor after every outage of over 5 s was rejected:
  it overstates each job that pauses after a restart by its whole leases.
- **Tests.** `TestSpendDoesNotDecreaseIfAnUnmarkedForfeitIsRolledBack`, `TestPauseWithAnUnmarkedForfeitEndsWithTheLeaseOrTheMark`,
  `TestSpendDoesNotDecreaseWhileNoGatewayConfirmsARollback`, `TestFurtherFaultSchedulesKeepThePromises/9600229`,
  `TestSpendDoesNotDecreaseAfterARollbackToABoot`, `TestLeaderChangeDuringABootCostsNothing`.
