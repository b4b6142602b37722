package replan

import (
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// The gain of a separation is measured on trialShare of the remaining work.
	trialShare = 0.1
	// minStartGain is the gain from which a separation is profitable. One that the cap does not cover to its end
	// continues while its gain is positive.
	minStartGain = 0.1
	// minGainChange is the further gain for which the served destinations get another part of the slack.
	minGainChange   = 0.03
	minBlockedShare = 0.75
	// A separation leaves enough slack to wait for the rest of its outage and to start again: waitCostShare of the
	// remaining cost, and the fleet's VMs for waitDelayCount times Timers.FleetChangeDelay.
	waitCostShare  = 0.0025
	waitDelayCount = 4
)

// trialSlackShares are the parts of the job's slack that are tried as the slack of the served destinations.
var trialSlackShares = []float64{0, 0.125, 0.25, 0.5, 1}

// Outlook compares a separation with serving all destinations together. The zero value knows of no separation.
// See journal/separation.md.
type Outlook struct {
	// IsCapBinding is set if the cap limits the rate of all remaining work, or of the served destinations. A catch-up
	// after theirs would then end later than one beside them.
	IsCapBinding bool
	// IsUnaffordable is set if the cap does not cover the whole catch-up, and deferring more would delay the job's end.
	IsUnaffordable bool
	// WaitTime is how long an outage should last before a separation that delays the job's end: the time in which the
	// others would have finished without the outage. It is zero for any other separation.
	WaitTime time.Duration

	// gain is the time by which one second of the separation advances the job's end, against waiting for that second.
	// It is the highest that the served destinations reach with any part of the job's slack, which is slackShare.
	gain, slackShare float64
	funding          fundingMode
}

// fundingMode says how the money of a job is divided between the served destinations and a catch-up.
type fundingMode int

const (
	// proportionalFunding sets aside the whole catch-up and its proportional part of the slack.
	proportionalFunding fundingMode = iota
	// limitedFunding also limits the served destinations to slackShare, because the outage may end before they do.
	limitedFunding
	// incrementalFunding applies that limit, and sets aside only the catch-up of what has been deferred.
	incrementalFunding
)

// IsProfitable reports whether the job ends sooner if it serves the other destinations during the outage.
func (o Outlook) IsProfitable() bool { return o.gain >= minStartGain }

// isOutageOnly reports whether the separation defers work only while its destinations are down. One that was not
// listed, or that is slow, may need its whole catch-up whatever happens.
func isOutageOnly(separation *wire.Separation) bool {
	return separation.GetDownMask() != 0 && separation.GetUnlistedMask() == 0 &&
		(separation.GetTrailingMask() == 0 || separation.GetTrailingShare() == 1)
}

// isBlockedByOutage reports whether the destinations that are down lack at least minBlockedShare of the payload of r.
// Otherwise a job that waits for them still sends its other subsets, which a gain does not allow for.
func isBlockedByOutage(r *Request) bool {
	blocked := Work{Demands: wire.RestrictDemands(r.job.Expected.Demands, r.job.Partition.Separation.GetDownMask())}
	return float64(blocked.SumPayloadBytes()) >= minBlockedShare*float64(r.job.Expected.SumPayloadBytes())
}

// buildRecoveredRequest returns the request for the work of r once all of its regions have VMs again.
func buildRecoveredRequest(r *Request, capacities estimator.Capacities) quote.Request {
	request := r.buildQuoteRequest(capacities)
	request.VMLimits = r.job.ExclusiveVMLimits
	request.ProviderVMLimits = nil
	return request
}

func (r *Request) isFastestUnderCap() bool {
	return r.job.Quote.MaxCost != nil && !r.job.Quote.Spec.HasFloor()
}

// assessSeparation returns the outlook of r, whose present work is that of served. covered is served without the money
// for the whole catch-up.
func assessSeparation(r, served, covered *Request) Outlook {
	if !r.isFastestUnderCap() {
		return Outlook{}
	}
	outlook := compareWithWaiting(r, served)
	if !isOutageOnly(r.job.Partition.Separation) {
		return outlook
	}
	requiredCap, err := computeRequiredCap(covered)
	switch {
	case outlook.gain > 0 && err == nil && requiredCap > *r.job.Quote.MaxCost:
		outlook.funding = incrementalFunding
	case outlook.gain <= 0 && exceedsCap(covered.buildOptimisticRequest()):
		// That includes a gain that cannot be computed now. The job waits instead of pausing.
		outlook.funding, outlook.IsUnaffordable = incrementalFunding, true
	case outlook.IsCapBinding && outlook.gain > 0:
		outlook.funding = limitedFunding
	default:
		outlook.funding = proportionalFunding
	}
	return outlook
}

func exceedsCap(request quote.Request) bool {
	_, err := quote.Compute(request)
	return err != nil && !IsUnreachable(err)
}

// compareWithWaiting returns the outlook of r without its funding.
func compareWithWaiting(r, served *Request) Outlook {
	together, err := quote.Compute(buildRecoveredRequest(selectUnfinished(r), r.estimates.FaultFree))
	if err != nil {
		return Outlook{IsCapBinding: !IsUnreachable(err)}
	}
	outlook := Outlook{IsCapBinding: !math.IsInf(float64(together.MarginalPrice), 1)}
	if !isOutageOnly(r.job.Partition.Separation) {
		return outlook
	}
	if !isBlockedByOutage(r) {
		if outlook.IsCapBinding && hasMulticastSubsets(r, together) {
			outlook.WaitTime = together.TransferTime // The other subsets run ahead meanwhile, and need no catch-up.
		}
		return outlook
	}
	request := served.buildQuoteRequest(served.estimates.Persistent)
	cheapest, err := quote.ComputeCheapest(request)
	if err != nil {
		return outlook
	}
	remainder := buildRecoveredRequest(selectRemainderOfTrial(r), r.estimates.FaultFree)
	waitCost := together.CheapestCost.Ceiling.Scale(waitCostShare) +
		computeVMSpendRate(remainder, together.Plan.CountVMsByRegion()).ComputeCost(waitDelayCount*r.timers.FleetChangeDelay)
	outlook.gain = math.Inf(-1)
	bestScore := outlook.gain
	for _, share := range trialSlackShares {
		trial := request
		trial.Spent += computeExcess(request, cheapest, computeQuotedSlack(together).Scale(share))
		gain := estimateGain(together, trial, remainder, waitCost)
		score := gain
		if share == r.outlook.slackShare {
			score += minGainChange
		}
		if score > bestScore {
			bestScore, outlook.gain, outlook.slackShare = score, gain, share
		}
	}
	if outlook.IsCapBinding && !outlook.IsProfitable() {
		outlook.WaitTime = together.TransferTime
	}
	return outlook
}

// selectRemainderOfTrial returns the request for all work that remains once the served destinations have got trialShare
// of theirs.
func selectRemainderOfTrial(r *Request) *Request {
	partition := r.job.Partition
	var remainder, trial []*wire.Demand
	for _, demand := range slices.Concat(r.job.Expected.Demands, partition.Deferred) {
		remainder = append(remainder, demand.Scale(1-trialShare))
		trial = append(trial, demand.Scale(trialShare))
	}
	_, deferred := splitDemands(trial, partition.Separation)
	remainder = append(remainder, deferred...)
	return selectDestinations(r, ^partition.FinishedMask, remainder, remainder)
}

// estimateGain returns by how much sending trialShare of served, and then remainder, ends sooner than waiting for as long
// and then following together. The result is a part of that wait, and -Inf if both leave less than minSlack.
func estimateGain(together *quote.Quote, served, remainder quote.Request, minSlack units.Money) float64 {
	trial, err := quote.Compute(served)
	if err != nil || trial.TransferTime <= 0 {
		return math.Inf(-1)
	}
	remainder.Spent += trial.Cost.Ceiling.Scale(trialShare)
	later, err := quote.Compute(remainder)
	if err != nil || computeQuotedSlack(later) < minSlack {
		return math.Inf(-1)
	}
	return (together.TransferTime - later.TransferTime).Seconds() / (trialShare * trial.TransferTime.Seconds())
}

func computeQuotedSlack(q *quote.Quote) units.Money { return max(q.Budget-q.CheapestCost.Ceiling, 0) }

// computeExcess returns the part of the cap that request, whose cheapest plan is cheapest, must leave unspent to have
// at most slack.
func computeExcess(request quote.Request, cheapest *quote.Quote, slack units.Money) units.Money {
	capPerBudget := float64(*request.MaxCost-request.Spent) / float64(max(cheapest.Budget, 1))
	return max(computeQuotedSlack(cheapest)-slack, 0).Scale(max(capPerBudget, 0))
}

// limitSlack limits served to its part of the job's slack. It returns what sending the rest to all destinations
// together costs beyond the work of served, which grows with each deferred byte.
func limitSlack(r, served *Request, slackShare float64) (catchUpCost units.Money, err error) {
	together, err := quote.ComputeCheapest(buildRecoveredRequest(selectUnfinished(r), r.estimates.FaultFree))
	if err != nil {
		return 0, err
	}
	request := served.buildQuoteRequest(served.estimates.Persistent)
	cheapest, err := quote.ComputeCheapest(request)
	if err != nil {
		return 0, err
	}
	served.job.Reserve += computeExcess(request, cheapest, computeQuotedSlack(together).Scale(slackShare))
	return max(together.Cost.Ceiling-cheapest.Cost.Ceiling, 0), nil
}

// fundSeparation returns the request for the work that is sent now, without the money of the separated destinations.
// It sets the Outlook, the catchUpCost and any RequiredCap of result.
func fundSeparation(r *Request, result *Result) (*Request, error) {
	served, deferred := selectServed(r)
	covered, catchUpCost, err := setCatchUpAside(r, served, deferred)
	if err != nil {
		return nil, err
	}
	if r.job.Partition.Separation.GetSeparatedMask() != 0 {
		switch r.scope {
		case scopeRates:
			result.Outlook = r.outlook
		case scopeFleet, scopeSeparation:
			result.Outlook = assessSeparation(r, served, covered)
		}
	}
	if r.scope == scopeSeparation {
		result.RequiredCap, err = computeRequiredCap(covered)
		return nil, err
	}
	outlook := result.Outlook
	if outlook.funding == incrementalFunding {
		if result.catchUpCost, err = limitSlack(r, served, outlook.slackShare); err != nil {
			served.job.Reserve += catchUpCost // Unlike Spent, it cannot pause the job.
		}
		return served, nil
	}
	result.catchUpCost = catchUpCost
	shareSlack(covered, catchUpCost)
	if outlook.funding == limitedFunding {
		_, _ = limitSlack(r, covered, outlook.slackShare) // The solve of covered reports an unreachable destination.
	}
	return covered, nil
}
