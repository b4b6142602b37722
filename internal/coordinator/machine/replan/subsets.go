package replan

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A job whose destinations lack different subsets need not wait for the weakest: the subsets that avoid it run ahead,
// at about their planned prices. See journal/partners-at-their-own-rates.md.
const (
	// A demand that runs ahead may spend surplusRentShare of its rent on more expensive routes.
	surplusRentShare = 0.8
	// It adds at most maxSurplusSpeedup times its part of the target's rate, so that it does not end within one plan.
	maxSurplusSpeedup = 6
	// A wire GB is worth at most its budget plus maxSlackMultiple times its part of the slack. A fleet period is a tenth
	// of the remaining time, so that bounds what one period overspends.
	maxSlackMultiple = 3
	// The price of the remaining work follows its demands if minPricedShare of its bytes have prices.
	minPricedShare = 0.99
)

// hasDemandPrices reports whether the demands may run at their own rates. t may be nil.
func (t *Target) hasDemandPrices() bool { return t != nil && t.demandPrices != nil }

// hasMulticastSubsets reports whether q has routes for many subsets. Other strategies have one mask per destination.
func hasMulticastSubsets(r *Request, q *quote.Quote) bool {
	strategy := cmp.Or(solver.Strategy(r.job.Quote.Spec.Strategy), solver.Multicast)
	return strategy == solver.Multicast && (&Plan{Message: q.Plan}).HasSubsets()
}

// setDemandPrices stores the routes and the prices of q in target if the demands of r may run at their own rates.
func setDemandPrices(r *Request, target *Target, q *quote.Quote, capacities estimator.Capacities) {
	if !hasMulticastSubsets(r, q) || !r.isFastestUnderCap() || q.WireRate <= 0 {
		return
	}
	request := r.buildQuoteRequest(capacities)
	request.InitialRoutes = q.Routes
	maxPrice := target.budgetPrice + maxSlackMultiple*(target.budgetPrice-target.Prices.Cheapest)
	prices, err := quote.ComputeDemandPrices(request, min(target.computeRoutePriceLimit(), maxPrice))
	if err != nil {
		return
	}
	target.demandPrices = convertPriceMasks(prices, func(mask uint32) uint32 {
		return restoreMask(mask, r.destinationIndexes)
	})
	message := proto.CloneOf(q.Plan)
	restoreRouteMasks(r, message)
	target.subsetRoutes = message.Routes
}

// convertPriceMasks returns prices with the masks that convertMask returns, without those for which it returns zero.
func convertPriceMasks(prices *solver.DemandPrices, convertMask func(uint32) uint32) *solver.DemandPrices {
	converted := *prices
	converted.ByMask = map[uint32]solver.DemandPrice{}
	for mask, price := range prices.ByMask {
		converted.ByMask[convertMask(mask)] = price
	}
	delete(converted.ByMask, 0)
	return &converted
}

// computePriceChange returns by how much the mean cost of work exceeds that of the work that prices stem from.
func computePriceChange(prices *solver.DemandPrices, work Work) units.USDPerGB {
	var pricedBytes, cost float64
	for _, demand := range work.Demands {
		if price, isKnown := prices.ByMask[demand.DestinationMask]; isKnown && demand.Parts == nil {
			pricedBytes += float64(demand.Payload.Bytes)
			cost += float64(demand.Payload.Bytes) * float64(price.Cost)
		}
	}
	if pricedBytes <= minPricedShare*float64(work.SumPayloadBytes()) {
		return 0
	}
	return units.USDPerGB(cost/pricedBytes) - prices.Mean.Cost
}

// findUnreachableMask returns the destinations of r to which no link of capacities leads from the source through vms.
func findUnreachableMask(r *Request, capacities estimator.Capacities, vms map[string]int) (mask uint32) {
	reached := []string{r.job.Quote.Spec.Source.Region}
	for index := 0; index < len(reached); index++ {
		for region, count := range vms {
			key := profile.LinkKey{Src: reached[index], Dst: region}
			_, exists := r.job.Quote.Profile.LookupLink(key.Src, key.Dst)
			rate, isEstimated := capacities.Links[key]
			if exists && count > 0 && (!isEstimated || rate > 0) && !slices.Contains(reached, region) {
				reached = append(reached, region)
			}
		}
	}
	for index, region := range r.job.Quote.Spec.ListDestinationRegions() {
		if !slices.Contains(reached, region) {
			mask |= 1 << index
		}
	}
	return mask
}

// omitDemands returns the request for the demands that no destination of mask has a part in, or nil if they are empty.
func omitDemands(r *Request, mask uint32) *Request {
	demands := slices.DeleteFunc(slices.Clone(r.job.Expected.Demands), func(demand *wire.Demand) bool {
		return demand.DestinationMask&mask != 0
	})
	if (Work{Demands: demands}).SumPayloadBytes() == 0 {
		return nil
	}
	if mask == 0 {
		return r
	}
	selected := selectDestinations(r, ^mask, demands, demands)
	if r.destinationIndexes != nil {
		for position, index := range selected.destinationIndexes {
			selected.destinationIndexes[position] = r.destinationIndexes[index]
		}
	}
	selected.foundRoutes = nil
	return selected
}

// quoteDemandRates returns the most profitable rates on vms for the demands that avoid the destinations of
// postponedMask, and the request for those demands. Both are nil if there are none.
func quoteDemandRates(r *Request, target *Target, capacities estimator.Capacities, vms map[string]int,
	postponedMask uint32,
) (*quote.Quote, *Request) {
	selected := omitDemands(r, postponedMask)
	if selected == nil {
		return nil, nil
	}
	request := fixFleet(selected.buildQuoteRequest(capacities), vms)
	request.InitialRoutes = selected.convertRoutes(target.subsetRoutes)
	if r.plan != nil {
		request.InitialRoutes = slices.Concat(selected.convertRoutes(r.plan.Message.Routes), request.InitialRoutes)
	}
	prices := target.demandPrices
	if indexes := selected.destinationIndexes; indexes != nil {
		prices = convertPriceMasks(prices, func(mask uint32) uint32 {
			if renumbered := renumberMask(mask, indexes); restoreMask(renumbered, indexes) == mask {
				return renumbered
			}
			return 0
		})
	}
	seconds := float64(r.job.Expected.SumWireBytes()) / target.WireRate.BytesPerSecond()
	rates, err := quote.ComputeDemandRates(request, prices, solver.SurplusTerms{
		RentShare: surplusRentShare, MinDuration: units.ConvertSeconds(seconds / maxSurplusSpeedup),
	})
	if err != nil {
		return nil, nil
	}
	return rates, selected
}

// solveDemandRates returns the plan in which the demands have their own rates, or nil if they stay in proportion.
// Without a fault it applies only where solveRates would choose routes by price.
func solveDemandRates(r *Request, target *Target) *Plan {
	if !target.hasDemandPrices() || target.IsCapTooLow {
		return nil
	}
	vms := selectWorkingVMs(r, target)
	postponedMask := findUnreachableMask(r, r.estimates.Present, vms)
	isDegraded := r.isDegraded(target, vms) || postponedMask != 0
	if !isDegraded && (!r.isLong() || target.isLoose) {
		return nil
	}
	rates, selected := quoteDemandRates(r, target, r.estimates.Present, vms, postponedMask)
	if rates == nil || !isDegraded && rates.WireRate < minPricedRateShare*target.WireRate {
		return nil
	}
	postponedBytes := r.job.Expected.SumWireBytes() - selected.job.Expected.SumWireBytes()
	rates.Plan.CostNanodollars += int64(target.Prices.Planned.ComputeCost(postponedBytes))
	rates.Plan.DurationSeconds += float64(postponedBytes) / target.WireRate.BytesPerSecond()
	plan := buildPlan(selected, rates, target)
	plan.PostponedMask = restoreMask(postponedMask, r.destinationIndexes)
	return plan
}
