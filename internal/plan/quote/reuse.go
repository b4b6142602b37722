package quote

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// copyRate is the assumed rate at which one gateway reads objects of its destination and writes them to other keys.
const copyRate units.Gbps = 8

// computeCopyCPUSeconds counts all cores of a VM as busy while it copies the reused objects of demand.
func (r *Request) computeCopyCPUSeconds(demand *wire.Demand) float64 {
	if demand.GetReused() == nil {
		return 0
	}
	var coreCount float64
	for index, name := range r.Spec.ListDestinationRegions() {
		if region, _ := r.Profile.LookupRegion(name); demand.GetDestinationMask()&(1<<index) != 0 {
			coreCount = max(coreCount, region.VMCores)
		}
	}
	return coreCount * float64(demand.GetReused().GetBytes()) / copyRate.BytesPerSecond()
}
