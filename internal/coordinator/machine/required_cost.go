package machine

import (
	"github.com/hopcopy/hopcopy/internal/quote"
	"github.com/hopcopy/hopcopy/internal/units"
)

// computeRequiredFunds returns an amount that finishes the job after all of its gateways have been released.
func (j *job) computeRequiredFunds() units.Money {
	funds := scaleMoney(j.computeMaxRemainingCost(), requiredFundsMargin) + j.computeMinimumFunds() + j.estimateRelistingCost()
	request := quote.Request{Profile: j.m.config.Profile, Lease: j.m.getBaseLeaseDuration()}
	for _, region := range request.Profile.Regions {
		if j.isEndpoint(region.Name) || j.record.Job.Plan.GetVms()[region.Name] > 0 {
			funds += request.ComputeVMReserve(region)
		}
	}
	return funds
}

// computeMaxRemainingCost returns an upper bound on the cheapest transfer of what the destinations lack.
func (j *job) computeMaxRemainingCost() units.Money {
	queued := j.priceDemands(j.segments.maxDemands.listDemands(0), j.estimateCompressionRatio())
	return j.computeMaxTransferCost(queued.wireBytes) + queued.requestCost + units.Money(j.record.UnlistedCost)
}

// computeRelistedCost returns the remaining cost that a new listing would find, which does not look for staged parts.
func (j *job) computeRelistedCost() units.Money {
	return j.computeMaxRemainingCost() + j.computeMaxTransferCost(j.segments.stagedBytes)
}

// computeMaxTransferCost prices wireBytes by the cheapest plan, or without one as a direct transfer to each destination.
func (j *job) computeMaxTransferCost(wireBytes units.Bytes) units.Money {
	if basis := j.record.PlanBasis; basis != nil {
		return roundUpMoney(float64(wireBytes) * basis.CheapestByteCost)
	}
	price := j.m.config.Profile.HighestPrice(j.getSourceRegion()) * units.USDPerGB(len(j.getSpec().Destinations))
	return price.ComputeCost(wireBytes)
}
