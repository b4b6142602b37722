package solver

import (
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// Route is a tree of links rooted at the source region. A parent link precedes its children.
type Route struct {
	DestinationMask uint32
	// Share is the route's fraction of the data for DestinationMask.
	Share float64
	Rate  units.Gbps
	// MaxRate, if not zero, is a rate above Rate that the route can have while other demands leave it the capacity.
	MaxRate units.Gbps
	Links   []profile.LinkKey
}

// Plan is a solution of a Problem.
type Plan struct {
	// Rate is the problem's wire size divided by TransferTime.
	Rate units.Gbps
	// TransferTime excludes VM boot time.
	TransferTime time.Duration
	VMs          map[string]int
	Routes       []Route
	// RateFactors is nil, or holds the rate of the routes of each mask over their proportional part of Rate.
	RateFactors map[uint32]float64
	Cost        Cost
	// OptimalityGap is a proved bound on the relative distance of Rate or Cost.Ceiling from the optimum.
	OptimalityGap float64
	Bottleneck    string
	// MarginalPrice is the price per wire GB, Reserve included and store fees excluded,
	// above which a route is not used.
	// It is infinite if FindFastest's cap does not bind. FindCheapest sets it to the price of one more unit of rate.
	MarginalPrice units.USDPerGB
}

func (p *Plan) getRateFactor(mask uint32) float64 {
	if p.RateFactors == nil {
		return 1
	}
	return p.RateFactors[mask]
}

// computeLinkVolumes returns the bytes that routes send over each link.
func (p *Problem) computeLinkVolumes(routes []Route) map[profile.LinkKey]units.Bytes {
	volumes := map[profile.LinkKey]units.Bytes{}
	for key, volume := range p.sumLinkVolumes(routes) {
		volumes[key] = units.Bytes(math.Round(volume))
	}
	return volumes
}

// ComputeLinkRates returns the mean rate of each link of plan, summed over the sender's VMs.
func (p *Problem) ComputeLinkRates(plan *Plan) map[profile.LinkKey]units.Gbps {
	rates := map[profile.LinkKey]units.Gbps{}
	totalSize := max(1, p.WireSize())
	routes := slices.Clone(plan.Routes)
	for index := range routes {
		routes[index].Share *= plan.getRateFactor(routes[index].DestinationMask)
	}
	for key, volume := range p.sumLinkVolumes(routes) {
		rates[key] = plan.Rate * units.Gbps(volume/float64(totalSize))
	}
	return rates
}

func (p *Problem) sumLinkVolumes(routes []Route) map[profile.LinkKey]float64 {
	volumes := map[profile.LinkKey]float64{}
	demands := map[uint32][]Demand{}
	for _, c := range p.listCommodities() {
		demands[c.mask] = c.demands
	}
	for _, route := range routes {
		masksBelow := map[string]uint32{}
		for _, link := range slices.Backward(route.Links) {
			mask := masksBelow[link.Dst] | p.getRegionMask(link.Dst)&route.DestinationMask
			masksBelow[link.Src] |= mask
			volumes[link] += route.Share * float64(sumWireSize(demands[route.DestinationMask], mask))
		}
	}
	return volumes
}
