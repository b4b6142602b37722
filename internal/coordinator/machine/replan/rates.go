package replan

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

const (
	// repaymentShare is the part of the slack that one rate period, of at least minRepaymentPeriod, may overspend.
	repaymentShare     = 0.25
	minRepaymentPeriod = 30 * time.Second
	// The marginal price counts as at most maxPriceRatio times the budget per byte.
	maxPriceRatio = 2
	// Without a fault, the marginal price applies only if it yields about the rate that the fleet was rented for.
	minPricedRateShare = 0.97
	maxPricedRateShare = 1.05
	// A job with fewer than minPricedBootCount boots left cannot correct its spend by changing its fleet.
	minPricedBootCount = 10
)

// solveRates returns the routes for the VMs that work now, or nil if they do not reach every destination.
// isOverspent is set if even the cheapest of them exceed the budget.
func solveRates(r *Request, target *Target) (rates *quote.Quote, isOverspent bool) {
	vms := selectWorkingVMs(r, target)
	request := fixFleet(r.buildQuoteRequest(r.estimates.Present), vms)
	isDegraded := r.isDegraded(target, vms)
	var err error
	if r.isLong() && !isDegraded && !target.isLoose {
		rates, err = solvePricedRates(r, request, target)
		if err == nil && target.allowsRate(rates.WireRate) {
			return rates, false
		}
	}
	if !isDegraded || target.isLoose {
		if rates, err = quote.Compute(request); err == nil {
			return rates, rates.Budget <= rates.CheapestCost.Ceiling
		}
	}
	if isDegraded {
		rates, err = solvePricedRates(r, request, target)
	} else {
		rates, err = quote.ComputeCheapest(request)
	}
	if err != nil {
		return nil, false
	}
	for region, count := range vms {
		rates.Plan.Vms[region] = int32(count) // A plan without routes has none.
	}
	return rates, !isDegraded
}

// isDegraded reports whether the links, or the working vms, differ from those that target was planned for.
func (r *Request) isDegraded(target *Target, vms map[string]int) bool {
	return r.estimates.Present.OutageCount > target.outageCount ||
		!isWithin(target.requiredVMs, vms) || !isWithin(vms, target.VMs)
}

func (r *Request) isLong() bool {
	return r.timers.Remaining > max(minPricedBootCount*r.timers.Boot, time.Minute)
}

// allowsRate reports whether routes that were chosen by price may send at the wire rate while there is no fault.
func (t *Target) allowsRate(rate units.Gbps) bool {
	return rate >= minPricedRateShare*t.WireRate && rate <= maxPricedRateShare*t.WireRate || t.rates.containsRate(rate)
}

// computeRoutePriceLimit returns the price above which the job uses no route.
func (t *Target) computeRoutePriceLimit() units.USDPerGB {
	return max(min(t.marginalPrice, maxPriceRatio*t.budgetPrice), t.Prices.Planned)
}

// selectWorkingVMs returns the working VMs of the target, and the others too while their successors are booting.
func selectWorkingVMs(r *Request, target *Target) map[string]int {
	for region, count := range target.requiredVMs {
		if r.vms.Working[region] < min(count, r.vms.Serving[region]) || r.target.VMs[region] < target.VMs[region] {
			return limitVMs(r.vms.Working, r.vms.Limits)
		}
	}
	return limitVMs(r.vms.Working, target.VMs)
}

// solvePricedRates uses every route below the target's marginal price, and leaves it to the fleet to track the budget.
// Holding the mean price instead would idle rented VMs, and slow the job most when its cheapest routes have failed.
func solvePricedRates(r *Request, request quote.Request, target *Target) (*quote.Quote, error) {
	price := target.computeRoutePriceLimit()
	rates, err := quote.ComputeMostProfitable(request, price)
	if err != nil {
		return nil, err
	}
	budgetRate := units.SpendRate(rates.WireRate.BytesPerSecond() * float64(target.budgetPrice))
	excess := (computeSpendRate(request, rates) - budgetRate).ComputeCost(max(r.timers.RatePeriod, minRepaymentPeriod))
	size := r.job.Expected.SumWireBytes()
	// The budget of a quote is at least its cheapest plan, which a degraded fleet makes dearer.
	budget := min(rates.Budget-rates.CheapestCost.Store, target.budgetPrice.ComputeCost(size))
	slack := budget - target.Prices.Cheapest.ComputeCost(size)
	if excess <= max(slack.Scale(repaymentShare), 0) {
		return rates, nil
	}
	if rates, err := quote.Compute(request); err == nil && rates.Budget > rates.CheapestCost.Ceiling {
		return rates, nil // It holds the mean price.
	}
	return quote.ComputeMostProfitable(request, min(price, target.budgetPrice))
}
