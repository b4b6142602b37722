package replan

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

// A floor is a mean rate, so a long job varies its rate to hold its marginal price. See journal/floor-cost.md.
const (
	// minProfitGain is the part of the spend rate by which another fleet must raise the profit.
	minProfitGain = 0.0002
	// A detour must raise the profit by minDetourReturn times the price of its VMs, because most outages end
	// before they have booted.
	minDetourReturn = 3
	// marginCostShare is the part of the job's cost that a finishing margin longer than one boot may cost.
	marginCostShare = 0.0005
)

// rateRange holds the wire rates that a job with a floor may choose from, and the mean marginal price between them.
// The zero value contains no positive rate.
type rateRange struct {
	minRate, maxRate units.Gbps
	price            units.USDPerGB
}

func (s rateRange) containsRate(rate units.Gbps) bool {
	return s.maxRate > 0 && rate >= (1-rateTolerance)*s.minRate && rate <= (1+rateTolerance)*s.maxRate
}

// canVaryRate reports whether r is for a running job with a floor that has the time to correct its rate.
func (r *Request) canVaryRate() bool {
	return r.job.Quote.Spec.HasFloor() && r.job.Quote.IsAdmitted && r.isLong()
}

// findRateRange returns the range around the rate of q, the answer to request. It returns false if q misses the floor
// or the deadline does not determine its rate. The range has no lower rate unless the network could make up for it.
func findRateRange(request quote.Request, q *quote.Quote) (rateRange, bool) {
	if q.MissesFloor {
		return rateRange{}, false
	}
	slower, err := quote.Compute(shiftDeadline(request, q, -1))
	if err != nil {
		return rateRange{}, false
	}
	// The cap does not limit a later rise of the rate, because the lower rate before it saves about as much.
	uncapped := shiftDeadline(request, q, 1)
	uncapped.MaxCost = new(units.MaxMoney)
	faster, err := quote.Compute(uncapped)
	if err != nil || faster.WireRate <= (1+rateTolerance)*slower.WireRate {
		return rateRange{}, false
	}
	rates := rateRange{
		minRate: slower.WireRate, maxRate: faster.WireRate, price: computeMarginalPrice(request, slower, faster),
	}
	if faster.MissesFloor {
		rates.minRate = q.WireRate
	}
	if faster.Cost.Ceiling > q.Budget {
		rates.maxRate = q.WireRate
		if affordable, err := quote.Compute(shiftDeadline(request, q, 1)); err == nil {
			rates.maxRate = affordable.WireRate
		}
	}
	return rates, true
}

// shiftDeadline returns request with less time left, by distance times marginalTimeShare of the transfer time of q.
func shiftDeadline(request quote.Request, q *quote.Quote, distance float64) quote.Request {
	request.Elapsed += time.Duration(distance * marginalTimeShare * float64(q.TransferTime))
	return request
}

// computeProfit returns the value of the wire rate of q at price, less its spend rate.
func computeProfit(request quote.Request, q *quote.Quote, price units.USDPerGB) units.SpendRate {
	return units.SpendRate(q.WireRate.BytesPerSecond()*float64(price)) - computeSpendRate(request, q)
}

// findMostProfitableTarget returns the target with the highest profit within rates, which keeps the fleet in force
// unless another gains minProfitGain. q is the cheapest plan for the rate that the floor needs.
func findMostProfitableTarget(r *Request, q *quote.Quote, capacities estimator.Capacities, rates rateRange) *Target {
	request := r.buildQuoteRequest(capacities)
	computeGain := func(candidate, other *quote.Quote) units.SpendRate {
		return computeProfit(request, candidate, rates.price) - computeProfit(request, other, rates.price)
	}
	candidate, err := quote.ComputeMostProfitable(request, rates.price)
	if err == nil && rates.containsRate(candidate.WireRate) && computeGain(candidate, q) >= 0 {
		q = candidate
	}
	current := findPlanForCurrentFleet(r, request, rates)
	if current != nil && computeGain(q, current) <= minProfitGain*computeSpendRate(request, current) {
		q = current
	}
	target := newTargetWithoutMarginalPrice(r, q, capacities)
	target.rates = rates
	target.marginalPrice = rates.price
	if target.Prices.Planned > 0 {
		target.costElasticity = max(float64(rates.price/target.Prices.Planned)-1, 0)
	}
	return target
}

// findPlanForCurrentFleet returns a plan within rates for the fleet in force, or nil.
func findPlanForCurrentFleet(r *Request, request quote.Request, rates rateRange) *quote.Quote {
	if !r.isWithinLimits(r.target.requiredVMs) {
		return nil
	}
	request = fixFleet(request, r.target.requiredVMs)
	current, err := quote.ComputeMostProfitable(request, rates.price)
	if err != nil || !rates.containsRate(current.WireRate) {
		current, err = quote.Compute(request)
	}
	if err != nil || !rates.containsRate(current.WireRate) {
		return nil
	}
	return current
}

// findProfitableDetour returns a fleet that avoids the outages that may be short, if the time that it saves pays for it.
func findProfitableDetour(r *Request, target *Target) map[string]int {
	if target.costElasticity == 0 || r.estimates.Present.OutageCount == target.outageCount {
		return nil
	}
	price := target.computeRoutePriceLimit()
	request := r.buildQuoteRequest(excludeSuspectedLinks(r, r.estimates.Present))
	request.MinVMs = target.requiredVMs
	if r.target.hasProfitableDetour {
		request.MinVMs = limitVMs(mergeVMs(target.requiredVMs, r.target.VMs), r.vms.Limits)
	}
	detour, err := quote.ComputeMostProfitable(request, price)
	if err != nil {
		return nil
	}
	currentVMRate := computeVMSpendRate(request, request.MinVMs)
	currentProfit := -currentVMRate
	current, err := quote.ComputeMostProfitable(fixFleet(request, request.MinVMs), price)
	if err == nil && current.WireRate > 0 {
		currentProfit = computeProfit(request, current, price)
	}
	vms := mergeVMs(detour.Plan.CountVMsByRegion(), request.MinVMs)
	addedVMRate := computeVMSpendRate(request, vms) - currentVMRate
	if computeProfit(request, detour, price)-currentProfit <= minDetourReturn*addedVMRate {
		return request.MinVMs
	}
	return vms
}

// computeFinishingMargin returns how long before its deadline a job aims to finish, so that a late fault does not
// make it miss. The margin is shorter where time is expensive, because such a job rents a detour at once.
func (r *Request) computeFinishingMargin() time.Duration {
	allowed := r.job.AllowedTime
	margin := policy.Clamp(allowed/60, r.timers.Boot/4, 4*r.timers.Boot)
	if r.target != nil && r.target.costElasticity > marginCostShare {
		affordable := time.Duration(float64(allowed) * marginCostShare / r.target.costElasticity)
		margin = min(margin, max(affordable, r.timers.Boot))
	}
	return max(min(margin, (allowed-r.job.Quote.Elapsed)*3/4), 0)
}
