package funding

import (
	"cmp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
)

// A gateway's balance is its unspent grant, which its loss forfeits. See journal/grant-sizing.md.
const (
	// The preferred balance is balanceCostShare of the job's cost, and all together are totalBalanceCostShare of it,
	// within these durations of spend.
	totalBalanceCostShare = 0.02
	balanceCostShare      = 0.0025
	minBalanceDuration    = 500 * time.Millisecond
	maxBalanceDuration    = 12 * time.Second
	// minDeadlineBalanceDuration applies to a job with a deadline, whose admission allows for no wait for a top-up.
	minDeadlineBalanceDuration = 3 * time.Second
	// A forfeit slows a job whose cap binds. Beyond leaderChangeDuration of spend, all balances together
	// therefore risk only balancePlanSlackShare of what the plan leaves of the cap.
	leaderChangeDuration  = 3 * time.Second
	balancePlanSlackShare = 0.05
	// balanceSlackShare is the part of the slack that all balances together may put at risk.
	balanceSlackShare = 0.3
	// topUpLatency is the spend that a balance covers even without slack, because throttling costs VM time.
	topUpLatency = 150 * time.Millisecond
	// The smallest balance pays for a few chunks and store requests, if the slack allows.
	minBalanceChunkCount   = 2
	minBalanceRequestCount = 64
	// Each time that a gateway exhausts its grant, its balance grows by growthPerStall of the computed size,
	// up to maxGrowth times that size and grownSlackShare of the slack.
	growthPerStall  = 0.5
	maxGrowth       = 4
	grownSlackShare = 0.25
	// It also grows to balancePerStall of its planned spend for each stall, up to the preferred balance.
	balancePerStall = 500 * time.Millisecond
	// A grant is topped up below topUpThreshold, and recalled above recallThreshold, times the target balance.
	topUpThreshold  = 0.75
	recallThreshold = 4
	// minTopUpShare is the least part of the spendable money that a blocked gateway may take, and that any top-up leaves.
	minTopUpShare = 0.25
)

// grant is a gateway's limit on its cumulative spend.
type grant struct {
	*fleet.Gateway
	budget *Budget
	// observedRate is the gateway's recent spend, and rate the higher of that and its planned spend.
	observedRate, rate units.SpendRate
}

// computeUsed returns the part of the grant that the gateway last reported as spent or held.
func (g grant) computeUsed() units.Money {
	return units.Money(g.Record.Counters.Spent + g.Record.Counters.Held)
}

// computeBalance is negative while control traffic draws on the allowance.
func (g grant) computeBalance() units.Money {
	return units.Money(g.Account.Grant().GetLimit()) - g.computeUsed()
}

// computeShortfall returns what the gateway's blocked operations need beyond its grant.
func (g grant) computeShortfall() units.Money {
	return max(units.Money(g.Record.Counters.Blocked)-g.computeBalance(), 0)
}

// HasUnfundableGateway reports whether a gateway waits for more money than the cap leaves.
func HasUnfundableGateway(b *Budget) bool {
	return b.fleet.Contains(func(g *fleet.Gateway) bool {
		return g.IsPeer() && grant{Gateway: g}.computeShortfall() > b.computeSpendable()
	})
}

// UpdateGrants tops up and recalls grants. While the cap denies a blocked gateway, only blocked gateways hold money.
// It reports whether that is the case.
func UpdateGrants(b *Budget) (isDenied bool) {
	grants := make([]grant, 0, len(b.fleet.Gateways()))
	var totalRate, totalObservedRate units.SpendRate
	var totalShortfall units.Money
	for _, gateway := range b.fleet.Gateways() {
		if gateway.IsPeer() && gateway.IsResponsive() {
			g := grant{Gateway: gateway, budget: b, observedRate: gateway.ComputeSpendRate()}
			g.rate = max(b.SpendRates[g.Region], g.observedRate)
			grants = append(grants, g)
			totalRate += g.rate
			totalObservedRate += g.observedRate
			totalShortfall += g.computeShortfall()
		}
	}
	// One that has used half of its control allowance goes first. It would fall silent if others took each limit record.
	lowBalance := -b.pricing.Allowances.Control / 2
	slices.SortStableFunc(grants, func(first, second grant) int {
		return cmp.Compare(min(first.computeBalance(), lowBalance), min(second.computeBalance(), lowBalance))
	})
	isScarce := b.IsStarved || totalShortfall > b.computeSpendable()
	for _, g := range grants {
		if isScarce {
			g.coverShortfallOrRecall()
			continue
		}
		// Near the cap, a top-up leaves money for the other gateways, and an idle gateway takes little.
		minShare := minTopUpShare
		if g.computeShortfall() == 0 {
			minShare = min(minShare, 0.5/float64(len(grants)))
		}
		share := policy.Clamp(float64(g.observedRate/max(totalObservedRate, 1)), minShare, 1-minTopUpShare)
		g.maintainBalance(g.computeTargetBalance(float64(g.rate/max(totalRate, 1))), b.computeSpendable().Scale(share))
	}
	return totalShortfall > 0 && isScarce
}

// computeTargetBalance returns the balance of a gateway that has share of the job's spend rate.
func (g grant) computeTargetBalance(share float64) units.Money {
	b := g.budget
	minDuration := minBalanceDuration
	if b.Spec.GetDeadlineSeconds() > 0 {
		minDuration = minDeadlineBalanceDuration
	}
	preferred := policy.Clamp(b.estimateTotalCost().Scale(min(balanceCostShare, totalBalanceCostShare*share)),
		g.rate.ComputeCost(minDuration), g.rate.ComputeCost(maxBalanceDuration))
	if b.PlannedCost > 0 {
		// A job that is shorter than the balance lasts needs only its share of the remaining cost.
		preferred = min(preferred, max(b.PlannedCost.Scale(2*share), g.observedRate.ComputeCost(minBalanceDuration)))
		preferred = min(preferred,
			max(b.PlanSlack.Scale(balancePlanSlackShare*share), g.rate.ComputeCost(leaderChangeDuration)))
	}
	allowance := b.pricing.Allowances.Control
	smallest := b.pricing.network.HighestPrice(g.Region).ComputeCost(minBalanceChunkCount*b.ChunkBytes) + allowance
	if b.Spec.IsEndpointRegion(g.Region) {
		smallest += b.pricing.GetRegion(g.Region).ComputeStoreCost(0, minBalanceRequestCount, 0)
	}
	slack := policy.Clamp(b.MaxForfeit, 0, b.Slack)
	balance := max(min(preferred, slack.Scale(balanceSlackShare*share)),
		min(smallest, slack.Scale(balanceSlackShare/float64(2*len(b.fleet.Gateways())))),
		g.observedRate.ComputeCost(topUpLatency), allowance)
	// Bursts and commit latencies that have blocked the gateway call for more.
	growth := min(1+growthPerStall*g.CountStalls(), maxGrowth)
	// Stalls lower observedRate and spend the slack on VM time, so a multiple of balance alone would shrink with them.
	stalledSpend := min(preferred, g.rate.ComputeCost(time.Duration(g.CountStalls()*float64(balancePerStall))))
	return policy.Clamp(slack.Scale(grownSlackShare), balance, max(balance.Scale(growth), stalledSpend))
}

// maintainBalance recalls the grant, or raises it by at most the gateway's shortfall plus maxTopUp.
func (g grant) maintainBalance(target, maxTopUp units.Money) {
	blocked := units.Money(g.Record.Counters.Blocked)
	autonomousTarget, autonomousLimit := computeAutonomousBalance(g.budget, g.Gateway)
	switch free := g.computeBalance() - blocked; {
	case free >= target.Scale(topUpThreshold) && free < autonomousTarget.Scale(topUpThreshold):
		// It is not urgent, so it waits for a limit record instead of taking what the present one leaves for leases.
		increase := min(autonomousTarget-free, maxTopUp)
		if increase >= autonomousTarget/8 && g.budget.requestCommitment(increase) {
			g.raiseLimit(increase)
		}
	case free < target.Scale(topUpThreshold):
		increase := min(target-free, g.computeShortfall()+maxTopUp)
		isApplied := g.Record.Counters.Grant.GetSequence() == g.Account.Grant().GetSequence()
		if increase >= target/8 || isApplied && increase > free {
			g.raiseLimit(increase)
		}
	case free > max(recallThreshold*target, autonomousLimit):
		g.IssueGrant(g.computeUsed() + blocked + max(target, autonomousTarget))
	}
}

// coverShortfallOrRecall gives a blocked gateway what is left, and recalls the balance of any other.
func (g grant) coverShortfallOrRecall() {
	switch {
	case g.computeShortfall() > 0:
		g.raiseLimit(g.computeShortfall())
	case g.Record.Counters.Blocked == 0 && g.computeBalance() > 0:
		g.IssueGrant(g.computeUsed())
	}
}

// raiseLimit raises the grant by as much of increase as the cap and the checkpoint allow.
func (g grant) raiseLimit(increase units.Money) {
	limit := units.Money(g.Account.Grant().GetLimit())
	maxGrantLimit := g.Account.MaxGrantLimit()
	newLimit := min(limit+increase, maxGrantLimit+g.budget.computeSpendable())
	if !g.budget.requestCommitment(newLimit - maxGrantLimit) {
		newLimit = maxGrantLimit + g.budget.ledger.Uncommitted()
	}
	if newLimit > limit {
		g.IssueGrant(newLimit)
	}
}
