# Bug 135, the remainder: a cancel lacked the money for its cleanup

- **Found by** a model's review of the journal. The manual excused it. Each case below was tried in the simulator. See [the rule](metered-spend.md).

| What used the money | Result |
|---|---|
| A lower `--max-cost` | Kept. A refusal was built, and failed three fault tests that lower a cap to `committed_usd`. That is how a user says that the job may spend no more |
| The coordinator that a later cancel rents | Fixed: admission, the reserve and `required_cost_usd` include it, and no standby is paid from it |
| The source's VM that deletes restored copies | Fixed: the reserve includes it |
| Lost gateways under the lowest accepted cap | Not reproduced at 30%, 90% and 99% of the copy |
| A loss of all coordinator state under that cap | **Open.** It forfeits the leases, whose refund the reserve counts on |

- **The attempt that failed.** The whole cost of the cleanup was kept from every commitment and from the spend limit record, without counting refunds. That closed the open case,
  but jobs then paused under caps that the manual accepts: `TestSmallJobFinishesWithFivePercentSlack`, five cases of `TestJobWithAnExplicitReserveFinishesAtItsStatedCap`,
  and three other tests of tight caps failed. It needs a higher lowest cap in the planner's quote, for every job.
- **Cost.** A job on a rented coordinator needs about $0.10 more of its cap, which it does not spend.
- **Tests.** `TestJobOnARentedCoordinatorKeepsTheMoneyForTheCoordinatorOfItsCancel`,
  `TestLostGatewaysUnderTheLowestCapLeaveTheMoneyForACancel`, `TestKnownBug135LossOfStateForfeitsTheMoneyForACancel`.
