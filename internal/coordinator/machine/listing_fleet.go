package machine

import (
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

// maxListingLeaseShare is the part of the unspent cap that the first leases of a listing's further VMs may take.
// Nothing shows yet that the job can be admitted.
const maxListingLeaseShare = 0.05

// raiseListingTargets adds the gateways that shorten a listing of several shards. Each destination with objects scans
// as many keys as the source, so it gets as many gateways.
func raiseListingTargets(j *job, targets map[string]int) {
	c, spec := j.controller, j.getSpec()
	if j.record.Phase != phaseList {
		c.listingGatewayCount = 0
		return
	}
	counts := map[string]int{}
	for index := range bitmask.IterateIndexes(spec.ComputeFullMask() &^ j.record.Separation.GetUnlistedMask()) {
		if totals := j.progress.Pass.Destinations[index]; totals.Needed.Objects < j.progress.Pass.Listed.Objects {
			counts[spec.Destinations[index].Region]++
		}
	}
	counts[spec.Source.Region]++
	leaseCost := 0.0
	for _, region := range spec.ListEndpointRegions() {
		leaseCost += float64(counts[region]) * float64(j.pricing.ComputeOpeningCost(region))
	}
	limits := computeVMLimits(j)
	maxCount := float64(limits[spec.Source.Region])
	if leaseCost > 0 {
		maxCount = min(maxCount, 1+maxListingLeaseShare*float64(j.budget.ComputeUnspent())/leaseCost)
	}
	count := quote.CountScanVMs(j.dispatcher.EstimateListingTime(), j.timers.Boot, int(maxCount))
	if j.cluster.config.TinyShardKeyCount > 0 {
		count = min(len(j.progress.Pass.GetListingShards().GetShards()), int(maxCount))
	}
	// A gateway that is released would abandon its shards, so the count falls only if a gateway is lost.
	servingCount := j.fleet.CountByRegion((*fleet.Gateway).IsServing)[spec.Source.Region]
	c.listingGatewayCount = max(count, min(max(c.listingGatewayCount, j.dispatcher.CountListingGateways()), servingCount))
	for region, factor := range counts {
		if c.listingGatewayCount > 1 {
			targets[region] = max(targets[region], min(factor*c.listingGatewayCount, limits[region]))
		}
	}
}
