package solver

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// MinDedicatedShare is the part of the data that a demand needs for routes of its own. Gateways reserve memory for each
// route, so only the largest demands get them: one per destination, or MaxExactDestinations if that is more.
const MinDedicatedShare = 0.01

// minUncontestedShare replaces MinDedicatedShare if a job with more than MaxExactDestinations has room for the routes of
// all demands. Routes to all of its destinations cost a small demand several percent more than its own.
const minUncontestedShare = 0.0005

// commodity is data that shares one mix of routes. Each route is pruned to the destinations that lack a given byte.
type commodity struct {
	mask    uint32
	demands []Demand
}

// listCommodities returns commodities with distinct masks that together reach every destination.
func (p *Problem) listCommodities() (commodities []commodity) {
	var reachedMask uint32
	isMulticast := p.Strategy != Unicast && p.Strategy != Direct
	if isMulticast {
		for _, mask := range p.listDedicatedMasks() {
			commodities = append(commodities, commodity{mask: mask})
			reachedMask |= mask
		}
	}
	shared := make([]Demand, 0, len(p.Demands))
	for _, demand := range p.Demands {
		index := slices.IndexFunc(commodities, func(c commodity) bool { return c.mask == demand.DestinationMask })
		if index >= 0 && demand.Parts == nil {
			commodities[index].demands = append(commodities[index].demands, demand)
		} else {
			shared = append(shared, demand)
		}
	}
	if isMulticast && (commodities == nil || sumWireSize(shared, p.getFullMask()) > 0) {
		return append(commodities, commodity{p.getFullMask(), shared})
	}
	for index := range p.Destinations {
		if reachedMask>>index&1 == 0 {
			commodities = append(commodities, commodity{1 << index, shared})
		}
	}
	return commodities
}

// listDedicatedMasks returns the proper subsets of the destinations whose demands get routes of their own.
func (p *Problem) listDedicatedMasks() []uint32 {
	sizes := map[uint32]units.Bytes{}
	for _, demand := range p.Demands {
		if demand.Parts == nil {
			sizes[demand.DestinationMask] += demand.WireSize
		}
	}
	totalSize := p.WireSize()
	maxCount := max(len(p.Destinations), MaxExactDestinations)
	minShare := MinDedicatedShare
	if len(p.Demands) <= maxCount && !p.isExact() {
		minShare = minUncontestedShare
	}
	masks := slices.DeleteFunc(slices.Collect(maps.Keys(sizes)), func(mask uint32) bool {
		return mask == 0 || mask == p.getFullMask() || float64(sizes[mask]) <= minShare*float64(totalSize)
	})
	slices.SortFunc(masks, func(a, b uint32) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a, b)) })
	if len(masks) > 0 && sizes[masks[0]] == totalSize {
		return nil // The only demand loses nothing by sharing.
	}
	return masks[:min(len(masks), maxCount)]
}

// sumWireSize returns the bytes of demands that at least one destination of mask lacks.
// For a demand with parts that is an upper bound, which is exact for one destination and for all.
func sumWireSize(demands []Demand, mask uint32) (size units.Bytes) {
	for index := range demands {
		switch demand := &demands[index]; {
		case demand.DestinationMask&mask == 0:
		case demand.Parts == nil || demand.DestinationMask&^mask == 0:
			size += demand.WireSize
		default:
			size += min(demand.WireSize, sumWireSize(demand.Parts, mask))
		}
	}
	return size
}

// assignMaxRates gives the routes of each demand the rate that they could have without the other demands.
// A demand then uses the capacity that others leave and finishes early, at no further cost.
func (p *Problem) assignMaxRates(plan *Plan) {
	if p.Strategy == Unicast || p.Strategy == Direct || len(p.listDedicatedMasks()) == 0 {
		return
	}
	speedups := map[uint32]units.Gbps{}
	for _, c := range p.listCommodities() {
		speedups[c.mask] = p.findMaxSpeedup(plan, c)
	}
	for index := range plan.Routes {
		if route := &plan.Routes[index]; speedups[route.DestinationMask] > 1 {
			route.MaxRate = route.Rate * speedups[route.DestinationMask]
		}
	}
}

// findMaxSpeedup returns the highest factor by which the fleet of plan could speed up c alone.
func (p *Problem) findMaxSpeedup(plan *Plan, c commodity) units.Gbps {
	const step = 0.01
	alone := *p
	alone.Demands = c.demands
	routes := slices.DeleteFunc(slices.Clone(plan.Routes),
		func(route Route) bool { return route.DestinationMask != c.mask })
	ownRates := p.ComputeLinkRates(&Plan{Rate: plan.Rate, Routes: routes, RateFactors: plan.RateFactors})
	ownRate := plan.Rate * units.Gbps(plan.getRateFactor(c.mask)*alone.getGigabits()/p.getGigabits())
	validator := newCapacityValidator(&alone)
	stepCount := sort.Search(1/MinDedicatedShare/step, func(index int) bool {
		factor := 1 + step*units.Gbps(index+1)
		linkRates := make(map[profile.LinkKey]units.Gbps, len(ownRates))
		for key, rate := range ownRates {
			linkRates[key] = factor * rate
		}
		return validator.validate(&Plan{Rate: factor * ownRate, VMs: plan.VMs}, linkRates) != nil
	})
	return 1 + step*units.Gbps(stepCount)
}
