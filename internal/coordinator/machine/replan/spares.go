package replan

import "github.com/hopcopy/hopcopy/internal/base/units"

const (
	// Spares are rented for jobs that last minSpareBootCount boots.
	minSpareBootCount = 4
	// A cap that binds pays for spares that cost at most spareCostShare of the plan, as in a job of hundreds of VMs.
	spareCostShare = 0.001
	// Under a loose cap, a region of more than vmsPerSpare VMs has a spare for each vmsPerSpare. A region whose VMs are
	// all full never drains its queues, and has no room for resends. See journal/large-fleet-faults.md.
	vmsPerSpare = 8
)

// addSpares returns the VMs of target, with spares in each region if a loose cap pays for them or they cost little.
func addSpares(r *Request, target *Target) map[string]int {
	remaining := units.ConvertSeconds(float64(r.job.Expected.SumWireBytes()) / target.WireRate.BytesPerSecond())
	if remaining < minSpareBootCount*r.timers.Boot {
		return target.requiredVMs
	}
	// single has the spare that stands in for a VM during its replacement's boot.
	single, proportional := map[string]int{}, map[string]int{}
	for region, count := range target.requiredVMs {
		limit := max(count, r.vms.Limits[region])
		single[region] = count
		if r.timers.Boot >= r.timers.Replacement {
			single[region] = min(count+1, limit)
		}
		proportional[region] = single[region]
		if count > vmsPerSpare {
			proportional[region] = min(count+(count+vmsPerSpare-1)/vmsPerSpare, limit)
		}
	}
	spareRate := computeVMSpendRate(r.job.Quote, single) - computeVMSpendRate(r.job.Quote, target.requiredVMs)
	isCheap := float64(spareRate) <= spareCostShare*target.WireRate.BytesPerSecond()*float64(target.Prices.Planned)
	switch {
	case target.isLoose && canAffordVMs(r, target, proportional, remaining, target.Prices.Planned):
		return proportional
	case target.isLoose && canAffordVMs(r, target, single, remaining, target.Prices.Planned),
		isCheap && canAffordVMs(r, target, single, remaining, target.Prices.Cheapest):
		return single
	}
	return target.requiredVMs
}
